"""Taking an unused permission from a token aborts an SDK workflow that has a keyless reversible call out (N230).

docs/operations.md says that SDK workers then resume. --control leaves the token as it is.
"""

import time

from _lab import NEW, TMP, Cluster, Stub, log_of, main, run, until, write
from launch import CONTROL

WORKER = """
import os, sluice
try:
    sluice.Client(os.environ["SLUICE_GATEWAY"].split(","), token=os.environ["SLUICE_TOKEN"]).run(lambda tx: tx.call("reserve", {"order": 1}), id="w")
    print("ENDED committed")
except sluice.SluiceError as e:
    print("ENDED", repr(e))
"""


def story():
    s = Stub()
    s.rule = lambda path, body: time.sleep(2) if path == "/reserve" else None
    agents = run(NEW, "token", "tokens.toml", "agents", "worker", "--tools", "reserve,unused").stdout.strip()
    ops = run(NEW, "token", "tokens.toml", "ops", "operator").stdout.strip()
    c = Cluster(
        f'''
[services.depot]
url = "{s.url}"
dedupe = "none"
done = "2xx"
[tools.reserve]
service = "depot"
tier = "reversible"
undo_leaves_trace = false
resources = ["order/{{order}}"]
request.path = "/reserve"
undo.path = "/release"
''',
        flags=["--tokens", f"{TMP}/tokens.toml"],
        env={"SLUICE_TOKEN": ops},
    )
    c.worker("w", WORKER, env={"SLUICE_TOKEN": agents})
    until("the call reaches its service", lambda: s.requests)
    if not CONTROL:
        write("tokens.toml", open(f"{TMP}/tokens.toml").read().replace("unused", "reserve"))
    until("the workflow ends", lambda: "ENDED" in log_of("w"))
    until("the service answers", lambda: s.at("/reserve"))
    time.sleep(5)
    ended, parked = log_of("w").split("ENDED")[1].strip(), c.json("parked").get("parked", [])
    return (
        ended == "committed" and not parked,
        "a commit and nothing parked",
        f"{ended}, with {len(parked)} parked and {len(s.at('/release'))} undone",
    )


main(story)
