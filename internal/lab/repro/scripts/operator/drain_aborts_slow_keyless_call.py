"""SIGTERM aborts and parks an SDK workflow whose keyless reversible call needs
over 10 s, though --drain is 30 s (D54, N204).

The service answers after 15 s, within its timeout of 25 s. --control sends no SIGTERM.
"""

import time

from _lab import Cluster, Stub, log_of, main, say, until
from launch import CONTROL

WORKER = """
import sluice
try:
    sluice.Client(__import__("os").environ["SLUICE_GATEWAY"].split(",")).run(lambda tx: tx.call("reserve", {"order": 1}), id="w")
    print("ENDED committed")
except sluice.SluiceError as e:
    print("ENDED", repr(e))
"""


def story():
    s = Stub()
    s.rule = lambda path, body: time.sleep(15) if path == "/reserve" else None
    c = Cluster(f'''
[services.depot]
url = "{s.url}"
dedupe = "none"
done = "2xx"
timeout = "25s"
[tools.reserve]
service = "depot"
tier = "reversible"
undo_leaves_trace = false
resources = ["order/{{order}}"]
request.path = "/reserve"
undo.path = "/release"
''')
    c.worker("w", WORKER)
    until("the call reaches its service", lambda: s.requests)
    if not CONTROL:
        for n in c.nodes:
            began = time.time()
            n.restart()
            say(f"{n.name} drained and came back in {time.time() - began:.0f} s")
    until("the workflow ends", lambda: "ENDED" in log_of("w"))
    until("the service answers", lambda: s.at("/reserve"))
    time.sleep(5)
    ended, parked = log_of("w").split("ENDED")[1].strip(), c.json("parked").get("parked", [])
    print(c.cli("parked").text)
    return (
        ended == "committed" and not parked,
        "a commit and nothing parked",
        f"{ended}, with {len(parked)} parked and {len(s.at('/release'))} undone",
    )


main(story)
