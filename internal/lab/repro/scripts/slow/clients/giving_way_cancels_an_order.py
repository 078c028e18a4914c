"""P57, R1, D40. A short outage of a price service makes submitted workflows cancel their own orders at another service, for good.

Each workflow opens an order, whose undo cancels it and leaves a trace, and then reads a price. The price service is silent for 6 s,
which a read rides out. But once eight reads wait, every further workflow gives up its slot, and its order is cancelled for that.
When it runs again the order's number is used up, so it cannot commit. --control sends only six workflows into the same outage.
"""

import collections
import json
import time

import _rig
from launch import CONTROL
from processes import until

CONFIG = """
[services]
orders = { url = "URL", dedupe = "key", key_lifetime = "24h", done.has = ["id"], refused = { status = [422], has = ["error"] } }
prices = { url = "URL", timeout = "1s", cache_buster = "" }
[tools]
open_order = { service = "orders", tier = "reversible", undo_leaves_trace = true, resources = ["order/{order}"], request.path = "/open", undo.path = "/cancel" , undo.body.order = "{order}" }
price = { service = "prices", tier = "read", resources = [], request = { method = "GET", path = "/price/{order}", done.has = ["cents"] } }
"""
WORKER = """
import sys, time, sluice
app = sluice.App(sys.argv[1])

@app.workflow
def order(tx, id: str) -> int:
    tx.call("open_order", {"order": id})
    return tx.call("price", {"order": id})["cents"]

with app:
    print("I am up", flush=True)
    time.sleep(600)
"""


def trial():
    orders, answers, back = {}, {}, [0]

    def world(method, path, headers, body):
        if path.startswith("/price"):
            return time.sleep(1.2) if time.time() < back[0] else (200, {"cents": 500})
        if (key := headers["Idempotency-Key"]) not in answers:
            id = json.loads(body)["order"]
            answers[key] = (
                (422, {"error": f"order {id} is {orders[id]}"})
                if path == "/open" and id in orders
                else (200, {"id": id})
            )
            orders[id] = "cancelled" if path == "/cancel" else orders.get(id, "open")
        return answers[key]

    gateway = _rig.Cluster(CONFIG.replace("URL", _rig.service(world))).gateway
    _rig.spawn([*_rig.python_command(WORKER), gateway])
    assert until(lambda: "I am up" in _rig.tail(), 40), _rig.tail()
    ids, back[0] = [f"o{i}" for i in range(6 if CONTROL else 30)], time.time() + 6
    for id in ids:
        assert "http" not in _rig.post(gateway, "Submit", {"workflow": id, "name": "order", "input": {"id": id}})
        time.sleep(4 / len(ids))

    def states():
        return collections.Counter(_rig.post(gateway, "GetSubmission", {"workflow": id})["state"] for id in ids)

    until(lambda: states().keys() <= {"COMMITTED", "FAILED", "PARKED"}, 60, 1)
    print("the orders are", dict(collections.Counter(orders.values())))
    print(_rig.post(gateway, "GetSubmission", {"workflow": ids[-1]}))
    return {"COMMITTED": len(ids)}, dict(states())


_rig.main(trial)
