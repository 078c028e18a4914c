"""After `sluice recover`, giving up all unconfirmed commits leaves one that can only be called COMMITTED (B12, B10).

A leader that is cut off logs two commits that put the same value in one record. The majority aborts and refunds both, and is lost.
`sluice resolve --service '(recovery)' give-up` sends both at once, and this script fixes their order: the older comes first.
That should be refused, but only values are compared. The newer can then never be given up, so its id and its records are
withheld until the operator says `done`.
--control gives the two commits different values, so the older is refused until the newer is given up.
"""

import time

from _lab import Stub, begin, main, say, until
from _partition import CuttableCluster, shop
from launch import CONTROL


def story():
    s = Stub()
    c = CuttableCluster(shop(s.url))
    values = {"first": "a customer", "second": "a regular" if CONTROL else "a customer"}
    attempts = {
        id: begin(
            c, id, ("charge", {"for": id}), ("put", {"key": "ada", "value": value}), via=c.leader, timeout_ms=3000
        )[0]
        for id, value in values.items()
    }
    time.sleep(0.3)
    c.cut_leader_off()
    for id, attempt in attempts.items():
        c.commit_unanswered(workflow=id, attempt=attempt, calls=2)
    until("the refunds", lambda: len(s.at("/refund")) == 2)
    c.recover_old_leader()
    assert len(c.notices()) == 2
    first = c.notices()["first"]
    say(c.cli("resolve", f"{first['effect']}.{first['round']}", "give-up", check=False).text)
    digest = c.cli("parked", "--service", "(recovery)").stdout.split()[-1]
    last = c.cli("resolve", "--service", "(recovery)", "--listed", digest, "give-up", check=False).text
    states = [c.post("GetOutcome", workflow=id)["state"] for id in values]
    return states == ["ABORTED"] * 2, "both refunded workflows to be taken back", f"{states}: {last}"


main(story)
