"""A store that decides is read-only for 25 s, with retry_for = "10s": every
decision gets a 503 page, while loads are answered.
Nothing of that kind succeeds, so it is an outage, to be waited out. In the
control no new order loads a record meanwhile."""

import threading
import time

from _rig import main, spawn, until


def test(rig):
    writable, committed = threading.Event(), []

    def store(r):
        if r.command == "GET":
            return 200, {"value": 10}
        return (
            (200, {"key": r.body["key"], "verdict": "accepted"})
            if writable.is_set()
            else (503, b"<html>read-only for maintenance</html>")
        )

    client = rig.cluster(f"""
[services.inventory]
url = "{rig.serve(store)}"
decide.path = "/decisions"
key_lifetime = "24h"
timeout = "1s"
retry_for = "10s"
[records.stock]
service = "inventory"
load = {{ path = "/records/{{@record}}", absent = {{ status = [404], body.error = "absent" }} }}
[tools]
take = {{ records = "stock", op = "add", key = "{{sku}}", amount = 1, negate = true, min = 0 }}
""")

    def order(n):
        return committed.append(client.run(lambda tx: tx.call("take", {"sku": n}), id=f"order/{n}"))

    for n in range(25):  # the same orders, all at the start or one each second
        spawn(order, n)
        time.sleep(0 if rig.control else 1)
    time.sleep(25 if rig.control else 0)
    writable.set()
    until(lambda: len(committed) == 25, 25)
    parked = rig.parked()
    return (
        len(committed) == 25,
        "25 commits once the store is back",
        f"{len(committed)}, and {len(parked)} parked: {[p['reason'] for p in parked[:1]]}",
    )


main(test)
