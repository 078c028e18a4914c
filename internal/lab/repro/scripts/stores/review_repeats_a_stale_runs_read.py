"""D29, N14, D20. A record names a customer's present shipment, which exists in
every committed state. A workflow reads the record, and asks the
carrier's HTTP API for that shipment. While it thinks, another workflow replaces the shipment and updates the record.
In either serial order both commit. In the control the carrier still answers for
a cancelled shipment, where otherwise it says 404."""

import json
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import database_lab

CONFIG = """
[services]
carrier = { url = "http://@CARRIER@", cache_buster = "", dedupe = "key", key_lifetime = "24h", done = { has = ["id"] } }
[records]
customers = {}
[tools]
get = { records = "customers", op = "get", key = "{key}" }
put = { records = "customers", op = "put", key = "{key}", value = "value" }
track = { service = "carrier", tier = "read", resources = ["shipment/{id}"], request = { path = "/{id}", done = { has = ["state"] } } }
replace = { service = "carrier", never_refuses = true, schema.additionalProperties = true, resources = ["shipment/{old}", "shipment/{new}"], request = { path = "/{old}/{new}" } }
"""


def story(lab, control):
    import sluice

    shipments = {"s1": "booked"}

    class Carrier(BaseHTTPRequestHandler):
        def say(self, status, body):
            (
                self.send_response(status),
                self.send_header("Content-Length", len(text := json.dumps(body).encode())),
                self.end_headers(),
                self.wfile.write(text),
            )

        def do_GET(self):
            self.say(
                *(
                    (200, {"state": shipments[self.path[1:]]})
                    if shipments.get(self.path[1:])
                    else (404, {"error": "no such shipment"})
                )
            )

        def do_POST(self):
            self.rfile.read(int(self.headers["Content-Length"]))
            _, old, new = self.path.split("/")
            shipments.update({old: "cancelled" if control else None, new: "booked"}), self.say(200, {"id": new})

    database_lab.Later(
        ThreadingHTTPServer(("127.0.0.1", int(lab.addr("carrier").split(":")[1])), Carrier).serve_forever
    )
    lab.write_config(CONFIG.replace("@CARRIER@", lab.addr("carrier"))), lab.cluster()

    def other(id, **calls):
        h = database_lab.Http(lab, id)
        [h.call(tool, **arguments) for tool, arguments in calls.items()]
        assert h.commit()["outcome"]["state"] == "COMMITTED"

    def status(tx):
        id = tx.call("get", {"key": "ann"})
        state = tx.call("track", {"id": id})["state"]
        print("run", tx.run, id, state)
        if tx.run == 1:
            other("rebook", replace={"old": "s1", "new": "s2"}, put={"key": "ann", "value": "s2"})
        return f"{id} is {state}"

    other("first", put={"key": "ann", "value": "s1"})
    with sluice.App([lab.addr("g1")]) as app:
        try:
            got = app.run(status, id="status").value
        except sluice.SluiceError as error:
            got = f"{error!r}, retryable={error.retryable}"
    return got == "s2 is booked", "a repair, and 's2 is booked'", got


database_lab.main(story)
