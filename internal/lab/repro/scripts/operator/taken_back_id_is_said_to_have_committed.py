"""An id whose commit an operator has taken back is later said to have committed (B10, B12).

A leader that is cut off logs an order's commit. The majority aborts and refunds it, and is then lost. After `sluice recover`
the operator gives the commit up, so the id is FAILED. But the commit's tombstone stays. Once `outcome_memory` has passed,
a retry is told for 30 days that the order "has committed". --control sends no Commit to the cut-off leader.
"""

import time

from _lab import Stub, begin, main, resolve, until
from _partition import CuttableCluster, shop
from launch import CONTROL


def story():
    s = Stub()
    c = CuttableCluster('[runtime]\ntimeout = "3s"\nmax_timeout = "3s"\noutcome_memory = "3s"\n' + shop(s.url))
    attempt, _ = begin(c, "order", ("charge", {}), via=c.leader)
    time.sleep(0.3)
    c.cut_leader_off()
    if not CONTROL:
        c.commit_unanswered(workflow="order", attempt=attempt, calls=1)
    until("the refund", lambda: s.at("/refund"))
    c.recover_old_leader()
    if not CONTROL:
        resolve(c, c.notices()["order"], "give-up")
        assert c.post("GetOutcome", workflow="order")["error"]["code"] == "FAILED"
    until("the outcome to expire", lambda: c.post("GetOutcome", workflow="order")["state"] == "UNKNOWN", 8, must=False)
    retry = c.post("Begin", workflow="order")
    return (
        "has committed" not in str(retry),
        "no word of a commit, since the order was refunded",
        retry.get("text") or retry["outcome"]["state"],
    )


main(story)
