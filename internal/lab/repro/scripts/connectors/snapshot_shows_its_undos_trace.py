"""A supplier still lists a cancelled order, and the tool truly says
undo_leaves_trace = true. A workflow orders unless the list has its
order. Its worker is paused for 6 s, so the order is cancelled, and the SDK
tries again. The list is read with isolation = "snapshot".
The control has isolation = "claim". With --block, that same tool is read inside tx.snapshot."""

import signal
import sys
import time

from _rig import main, until

WORKER = """
import sys, time, sluice

def look(tx):
    return tx.call("list_orders", {})["orders"]

def buy(tx):
    if "PO-17" not in (tx.snapshot(look) if sys.argv[2] == "True" else look(tx)):
        tx.call("order", {"number": "PO-17"})
        time.sleep(2)  # a model thinks
    tx.call("mail", {"text": "PO-17 is ordered."})

try:
    sluice.Client(sys.argv[1]).run(buy, id="buy/17")
    print("ENDED: committed", flush=True)
except sluice.SluiceError as error:
    print("ENDED:", error, flush=True)
"""


def test(rig):
    orders, mails = [], []

    def supplier(r):
        if r.command == "GET":
            return 200, {"orders": [number for number, _ in orders]}
        if r.path == "/mail":
            mails.append(r.body["text"])
        elif r.path == "/orders":
            orders.append([r.body["number"], "open"])
        else:
            orders[int(r.path.split("/")[2]) - 1][1] = "cancelled"
        return 200, {"id": len(orders)}

    block = "--block" in sys.argv and not rig.control
    rig.cluster(f"""
[services.supplier]
url = "{rig.serve(supplier)}"
dedupe = "key"
key_lifetime = "24h"
done.has = ["id"]
[tools.list_orders]
service = "supplier"
tier = "read"
resources = ["order"]
isolation = "{"claim" if rig.control or block else "snapshot"}"
request = {{ path = "/orders", done.has = ["orders"] }}
[tools.order]
service = "supplier"
tier = "reversible"
undo_leaves_trace = true
resources = ["order/{{number}}"]
request.path = "/orders"
undo.path = "/orders/{{@result.id}}/cancel"
[tools.mail]
service = "supplier"
resources = []
never_refuses = true
schema.additionalProperties = true
request.path = "/mail"
""")
    worker = rig.start([sys.executable, rig.write("worker.py", WORKER), rig.gateway, str(block)], "worker.log")
    assert until(lambda: orders, 30), rig.read("worker.log")
    worker.send_signal(signal.SIGSTOP), time.sleep(6), worker.send_signal(signal.SIGCONT)
    assert until(lambda: orders[0][1] == "cancelled", 20)
    ending = until(lambda: rig.read("worker.log").partition("ENDED: ")[2].split("\n")[0], 60)
    assert ending, rig.read("worker.log")
    time.sleep(1)
    return (
        len(mails) == sum(state == "open" for _, state in orders),
        "the mail only with an open order",
        f"{ending}, with the orders {orders} and the mails {mails}",
    )


main(test)
