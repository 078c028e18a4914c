"""Known as late-joint-commit-stops-the-healthy-database. An order has used both databases, and is thinking. The ledger dies, and the order
then asks to commit. Workflows that use only the inventory must go on (D14b). --control has the order think until the ledger is back."""

import threading
import time

from _lab import main
from _shop import CONFIG, SCHEMAS, mailed, ship
from processes import later, until


def story(lab, control):
    _, ledger = lab.start(SCHEMAS, CONFIG)
    lab.worker()
    thinking, done = threading.Event(), threading.Event()

    def order(tx):
        tx.call("reserve", {"sku": "s1"}), tx.call("charge", {"name": "a1"}), tx.call("send_mail", {"order": "late"})
        thinking.set(), done.wait()

    def inventory_alone(name):
        for i in range(3):
            lab.submit(f"{name}-{i}", ("reserve", {"sku": f"s{50 + i}"}), ("send_mail", {"order": f"{name}-{i}"}))
        until(lambda: len(mailed(lab, name)) == 3, 25)
        return len(mailed(lab, name))

    ship(lab, "first")
    assert lab.ends("first") == "COMMITTED"
    later(lambda: lab.app.run(order, id="late"))
    assert thinking.wait(30)
    lab.stop(ledger.primary), time.sleep(2)
    assert inventory_alone("before") == 3
    if not control:
        done.set()
    time.sleep(3)
    committed = inventory_alone("after")
    return (
        committed == 3,
        "three workflows on other rows of the inventory commit while the ledger is down",
        f"{committed} did, in up to 25 s",
    )


main(story, 110)
