"""After `sluice recover`, a submitted workflow that goes on to be COMMITTED is said never to have been submitted (B10).

A submission is confirmed, and charges a card. Two replicas are lost just before its commit, which only the leader logs.
While the recovery withholds that commit, `app.result` and GetSubmission answer NOT_FOUND, which is not retryable. A caller that
believes it submits the order anew, and pays twice. --control lets the commit reach a majority first.
"""

import time

from _lab import TMP, Stub, log_of, main, resolve, say, until, write
from _partition import CuttableCluster, shop
from launch import CONTROL

WORKER = """
import os, sluice, sys, time
app = sluice.App()

@app.workflow
def pay(tx: sluice.Tx) -> int:
    tx.call("charge", {"amount": 500})
    while not os.path.exists(sys.argv[1]):
        time.sleep(0.01)
    return 500

with app:
    time.sleep(999)
"""
CALLER = """
import sluice
with sluice.App() as app:
    try:
        print(app.result("pay", timeout=2))
    except Exception as e:
        print(type(e).__name__, getattr(e, "code", ""), e)
"""


def story():
    s = Stub()
    c = CuttableCluster(shop(s.url))
    w = c.worker("w", WORKER, f"{TMP}/go", env={"SLUICE_GATEWAY": c.leader.gateway})
    until("the submission", lambda: "http_error" not in c.post("Submit", workflow="pay", name="pay", input={}))
    until("the charge", lambda: s.applied)
    time.sleep(0.5)
    for n in () if CONTROL else c.others:
        n.kill()
    write("go", "")
    time.sleep(1)
    w.kill()
    c.recover_old_leader()
    asked = c.post("GetSubmission", workflow="pay")
    c.worker("caller", CALLER).wait()
    say("the SDK says:", log_of("caller"))
    if not CONTROL:
        resolve(c, c.notices()["pay"], "done")
    assert c.post("GetSubmission", workflow="pay")["state"] == "COMMITTED"
    return (
        "NOT_FOUND" not in str(asked),
        "a state, or an error that says to ask again",
        f"{asked.get('state') or asked['text']}, and COMMITTED later",
    )


main(story)
