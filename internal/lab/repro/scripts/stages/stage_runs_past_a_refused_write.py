"""A stage after EFFECTS does not wait for its parent's buffered write to a record, and is told of no refusal.

The store refuses the write, which is parked. The stage must see nothing until an operator resolves it.
--control makes the same write through a bufferable tool that is no record tool.
"""

import http.server
import threading

from _rig import main, until

CONFIGURATION = """
[services.store]
url = "http://ADDRESS"
may_refuse = true
done = "2xx"
dedupe = "key"
key_lifetime = "24h"

[records.orders]
service = "store"
load = { path = "/orders/{@record}", absent = { status = [404], has = ["error"] } }
store.path = "/orders"

[tools.put]
records = "orders"
op = "put"
key = "{key}"
value = "value"

[tools.save]
service = "store"
tier = "bufferable"
may_refuse = true
schema.additionalProperties = true
resources = []
request.path = "/orders"
"""
WORKER = """
app = sluice.App()

@app.workflow
def confirm(tx) -> str:
    return "refused" if tx.woke.refused() else "your order is saved"

@app.workflow
def order(tx, tool: str) -> None:
    tx.call(tool, {"key": "7", "value": "crate"})
    confirm.options(id="confirm/7", after=sluice.EFFECTS).submit(tx)
"""


class Store(http.server.BaseHTTPRequestHandler):
    def answer(self, status):
        self.rfile.read(int(self.headers.get("Content-Length", 0)))
        self.send_response(status)
        self.send_header("Content-Type", "application/json")
        self.send_header("Content-Length", "14")
        self.end_headers()
        self.wfile.write(b'{"error":"no"}')

    do_GET, do_POST, log_message = lambda self: self.answer(404), lambda self: self.answer(422), lambda *_: None


def test(rig, control):
    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Store)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    rig.boot(CONFIGURATION.replace("ADDRESS", f"127.0.0.1:{server.server_port}")).worker(WORKER)
    tool = "save" if control else "put"
    tier = [t["tier"] for t in rig.ask("ListTools")["tools"] if t["name"] == tool][0]
    rig.ask("Submit", workflow="order/7", name="order", input={"tool": tool})
    assert until(lambda: rig.ask("ListParked").get("parked"), 20), "the write was not parked"
    stage = rig.state("confirm/7", 5)
    return (
        stage["state"] == "WAITING",
        f"the stage WAITING while its parent's {tier} call is parked as refused",
        f"{stage['state']} {stage.get('outcome', {}).get('result', '')!r}",
    )


main(test)
