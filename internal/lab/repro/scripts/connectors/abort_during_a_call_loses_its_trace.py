"""A supplier answers a repeated order number with the order that it has, even a
cancelled one. The tool says undo_leaves_trace = true,
and its undo names {@result.id}, just as the manual asks. The worker stalls while
the supplier takes 6 s over its first answer, so the attempt
aborts before the call has a result. The order is cancelled, and the SDK tries
again. In the control the supplier answers at once."""

import signal
import sys
import time

from _rig import main, until

WORKER = """
import sys, time, sluice

def buy(tx):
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
    orders, mails = {}, []

    def supplier(r):
        if r.path == "/mail":
            mails.append(r.body["text"])
        elif r.path == "/orders/1/cancel":
            orders["PO-17"] = "cancelled"
        elif not orders:
            orders["PO-17"] = "open"
            time.sleep(0 if rig.control else 6)
        return 200, {"id": 1}

    rig.cluster(f"""
[services.supplier]
url = "{rig.serve(supplier)}"
dedupe = "key"
key_lifetime = "24h"
done.has = ["id"]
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
    worker = rig.start([sys.executable, rig.write("worker.py", WORKER), rig.gateway], "worker.log")
    assert until(lambda: orders, 30), rig.read("worker.log")
    worker.send_signal(signal.SIGSTOP), time.sleep(8), worker.send_signal(signal.SIGCONT)
    assert until(lambda: orders["PO-17"] == "cancelled", 20)
    ending = until(lambda: rig.read("worker.log").partition("ENDED: ")[2].split("\n")[0], 60)
    assert ending, rig.read("worker.log")
    time.sleep(1)
    return (
        ending != "committed" and not mails,
        "no commit and no mail, since the order is cancelled",
        f"{ending}, with the orders {orders} and the mails {mails}",
    )


main(test)
