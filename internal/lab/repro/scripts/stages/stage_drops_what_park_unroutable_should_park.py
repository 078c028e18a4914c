"""`config apply --park-unroutable` gives up a committed booking for good, if its run has a stage after EFFECTS.

The carrier is down and the tool's path is wrong. The operator corrects the path, and means to retry what is parked.
No service has refused anything. --control has no stage.
"""

import http.server
import threading

from _rig import main, until

CONFIGURATION = """
[services.carrier]
url = "http://ADDRESS"
done = "2xx"
dedupe = "key"
key_lifetime = "24h"

[tools.book]
service = "carrier"
never_refuses = true
schema.additionalProperties = true
resources = []
request.path = "/old"
"""
WORKER = """
app = sluice.App()

@app.workflow
def booked(tx) -> list:
    return [call.state for call in tx.woke.effects]

@app.workflow
def ship(tx, stage: bool) -> None:
    tx.call("book", {"order": 7})
    if stage:
        booked.options(id="booked/7", after=sluice.EFFECTS).submit(tx)
"""
bookings = []


class Carrier(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        self.rfile.read(int(self.headers["Content-Length"]))
        bookings.append(self.path)
        self.send_response(204)
        self.end_headers()

    def log_message(*_):
        return None


def test(rig, control):
    text = CONFIGURATION.replace("ADDRESS", rig.address("carrier"))
    rig.boot(text).worker(WORKER)
    rig.ask("Submit", workflow="ship/7", name="ship", input={"stage": not control})
    assert rig.state("ship/7", 10).get("state") == "COMMITTED"
    assert until(lambda: any(s.get("postponed") for s in rig.ask("GetStatus")["services"]), 60), (
        "the booking was not postponed"
    )
    (rig.folder / "new.toml").write_text(text.replace("/old", "/new"))
    rig.must(
        "config", "apply", "new.toml", "--replaces", rig.ask("GetConfiguration").get("version", 0), "--park-unroutable"
    )
    until(lambda: rig.ask("ListParked")["parked"] or "outcome" in rig.state("booked/7"), 40)
    server = http.server.ThreadingHTTPServer(("127.0.0.1", int(rig.address("carrier").split(":")[1])), Carrier)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    parked = rig.ask("ListParked")["parked"]
    for e in parked:
        rig.ask("Resolve", effect=e["effect"], round=e["round"], action="RETRY")
    until(lambda: bookings, 20)
    told = rig.state("booked/7").get("outcome", {}).get("result")
    return (
        bookings == ["/new"],
        "1 parked effect, and a booking after its retry",
        f"{len(parked)} parked, the bookings {bookings}, and a stage that was told {told}",
    )


main(test)
