"""If a survivor's log has nothing after its checkpoint, `resend` sends nothing, and a
sleeper that is due in a week is parked as "may have run" (N216).

The script gets there by cutting the log's tail off. --control leaves the log whole.
"""

import os
import shutil
import time

from _lab import NEW, Cluster, Stub, commit, main, run, say, until
from launch import CONTROL

WORKER = """
import sluice, time
app = sluice.App()

@app.workflow
def later(tx: sluice.Tx) -> None:
    print("ran")

with app:
    time.sleep(999)
"""


def story():
    s, busy = Stub(), [True]
    s.rule = lambda path, body: (429, {}) if busy else None
    c = Cluster(
        f'[services.s]\nurl="{s.url}"\ndedupe="key"\nkey_lifetime="24h"\ndone="2xx"\n[tools.mail]\nservice="s"\nnever_refuses=true\nschema.additionalProperties=true\nresources=[]\nrequest.path="/mail"\n'
    )
    w = c.worker("w", WORKER)
    until(
        "the submission",
        lambda: "http_error" not in c.post("Submit", workflow="later", name="later", input={}, delay_ms=7 * 86400000),
    )
    commit(c, "w", ("mail", {}))
    time.sleep(10)
    w.kill()
    for n in c.nodes:
        n.kill()
    busy.clear()
    for n in c.nodes[:2]:
        shutil.rmtree(n.data)
    if not CONTROL:
        os.truncate(c.nodes[2].data + "/data/log/0000000000000001.log", 20000)
    say(
        run(
            NEW, "recover", "--id", 3, "--data", c.nodes[2].data, "--replicas", "@" + c.roster(0), "--accept-loss"
        ).text.splitlines()[0]
    )
    for n in c.nodes:
        n.start()
    for n in c.nodes:
        n.wait()
    c.cli("resend", "s", "--none-resolved")
    until("", lambda: s.applied, 15, must=False)
    state = c.post("GetSubmission", workflow="later")["state"]
    return (
        bool(s.applied) and state == "WAITING",
        "the mail resent, and the sleeper WAITING",
        f"{len(s.applied)} mails, and {state}",
    )


main(story)
