"""A supplier takes orders under the buyer's own number, and answers a repeated
number with the order that it has, even a cancelled one.
The tool truly says undo_leaves_trace = true, and its undo is POST
/orders/{number}/cancel. The worker is paused for 6 s, so its
attempt aborts, the order is cancelled, and the SDK tries again. The control's
undo spells the same request as {@result.number}.
With --function, the tool is a hosted function, whose undo takes the number from its result.
With --repair there is no fault: another workflow changes the quantity that was read, and the repair orders again."""

import signal
import sys
import time

from _rig import main, until

WORKER = """
import json, os, sys, time, urllib.request, sluice
app = sluice.App(sys.argv[1])
wanted = app.records("wanted", int)

def post(path, **body):
    request = urllib.request.Request(sys.argv[2] + path, json.dumps(body).encode(), {"Content-Type": "application/json", "Idempotency-Key": sluice.idempotency_key()})
    return json.load(urllib.request.urlopen(request))

def cancel(result: dict, number: str) -> None:
    post(f"/orders/{result['number']}/cancel")

@app.reversible(undo=cancel, undo_leaves_trace=True, dedupe="key", key_lifetime=86400, resources=["order/{number}"])
def hosted_order(number: str) -> dict:
    return post("/orders", number=number)

def buy(tx):
    tx.call(sys.argv[3], {"number": "PO-17"} | ({"qty": wanted.get(tx, "17") or 1} if sys.argv[3] == "order" else {}))
    time.sleep(2)  # a model thinks
    tx.call("mail", {"text": "PO-17 is ordered."})

with app:
    try:
        app.run(buy, id="buy/17")
        print("ENDED: committed", flush=True)
    except sluice.SluiceError as error:
        print("ENDED:", error, flush=True)
"""


def test(rig):
    orders, answers, mails = {}, {}, []

    def handle(r):
        if r.path == "/mail":
            mails.append(r.body["text"])
            return 200, {"number": len(mails)}
        if r.path == "/orders":
            orders.setdefault(r.body["number"], "open")
            return 200, {"number": r.body["number"]}
        orders[r.path.split("/")[2]] = "cancelled"
        return 200, {"number": r.path.split("/")[2]}

    url = rig.serve(lambda r: answers.get(key := r.headers["Idempotency-Key"]) or answers.setdefault(key, handle(r)))
    client = rig.cluster(f"""
[services.supplier]
url = "{url}"
dedupe = "key"
key_lifetime = "24h"
done.has = ["number"]
[tools.order]
service = "supplier"
tier = "reversible"
undo_leaves_trace = true
resources = ["order/{{number}}"]
request.path = "/orders"
undo.path = "/orders/{{{"@result.number" if rig.control else "number"}}}/cancel"
[tools.mail]
service = "supplier"
resources = []
never_refuses = true
schema.additionalProperties = true
request.path = "/mail"
""")
    tool = "hosted_order" if "--function" in sys.argv and not rig.control else "order"
    worker = rig.start([sys.executable, rig.write("worker.py", WORKER), rig.gateway, url, tool], "worker.log")
    assert until(lambda: orders, 30), rig.read("worker.log")
    if "--repair" in sys.argv:
        client.run(lambda tx: tx.call("wanted.put", {"key": "17", "value": 2}), id="rival")
    else:
        worker.send_signal(signal.SIGSTOP), time.sleep(6), worker.send_signal(signal.SIGCONT)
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
