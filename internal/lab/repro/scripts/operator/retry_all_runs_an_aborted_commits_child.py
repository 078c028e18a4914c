"""After `sluice recover`, `submissions retry-all` runs the child of a commit that is withheld, and is then given up (B2, B12).

A leader that is cut off logs an order's commit, which submits its shipment. The majority aborts the order and refunds it,
and is then lost. While the operator asks the order's caller, `retry-all` lets the cluster's other submissions go on, as
docs/stages.md advises. It ships the refunded order too. --control leaves `retry-all` out.
"""

import time

from _lab import Stub, begin, main, resolve, say, until
from _partition import CuttableCluster, shop
from launch import CONTROL

WORKER = """
import sluice, time
app = sluice.App()

@app.workflow
def ship(tx: sluice.Tx) -> None:
    tx.call("mail", {"text": "your order is on its way"})

with app:
    print("serving")
    time.sleep(999)
"""


def story():
    s = Stub()
    c = CuttableCluster(shop(s.url))
    c.worker("w", WORKER)
    offered = dict(workflow="next year", name="ship", input={}, delay_ms=3_000_000_000)
    until("the worker", lambda: "http_error" not in c.post("Submit", **offered))
    attempt, _ = begin(c, "order", ("charge", {}), via=c.leader, timeout_ms=3000)
    time.sleep(0.3)
    c.cut_leader_off()
    child = dict(workflow="order/ship", name="ship", input={}, derived=True)
    c.commit_unanswered(workflow="order", attempt=attempt, calls=1, submissions=[child])
    until("the refund", lambda: s.at("/refund"))
    c.recover_old_leader()
    c.worker("w2", WORKER)
    assert c.post("GetOutcome", workflow="order")["state"] == "OPEN"
    if not CONTROL:
        say(c.cli("submissions", "retry-all", check=False).text)
    until("", lambda: s.at("/mail"), 5, must=False)
    resolve(c, c.notices()["order"], "give-up")
    c.cli("submissions", "cancel", "order/ship", check=False)
    states = [c.post("GetSubmission", workflow=id)["state"] for id in ("order", "order/ship")]
    made = [a["path"] for a in s.applied]
    return "/mail" not in made, "no shipment of the refunded order", f"{states}, and {made}"


main(story)
