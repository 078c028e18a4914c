"""After an outage whose 503s said `Retry-After: 3600`, a submitted workflow
sleeps for that hour, and `submissions retry` does nothing.

--control leaves that header out.
"""

import http.server
import sys
import threading
import time

from _rig import main, until

CONFIGURATION = """
[services.rates]
url = "http://ADDRESS"
done = "2xx"
timeout = "1s"
retry_timeout = "2s"

[tools.rate]
service = "rates"
tier = "read"
resources = []
request.path = "/rate"
"""
WORKER = """
app = sluice.App()

@app.workflow
def quote(tx) -> int:
    return tx.call("rate", {})
"""
outage = {"on": True}


class Rates(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_response(503 if outage["on"] else 200)
        if outage["on"] and "--control" not in sys.argv:
            self.send_header("Retry-After", "3600")
        self.send_header("Content-Type", "application/json")
        self.send_header("Content-Length", "1")
        self.end_headers()
        self.wfile.write(b"5")

    def log_message(*_):
        return None


def test(rig, control):
    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Rates)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    rig.boot(CONFIGURATION.replace("ADDRESS", f"127.0.0.1:{server.server_port}")).worker(WORKER)
    rig.ask("Submit", workflow="quote/7", name="quote", input={})
    assert until(lambda: rig.state("quote/7").get("reason"), 40), "the workflow did not meet the outage"
    outage["on"] = False
    rig.must("submissions", "retry", "quote/7")
    end = rig.state("quote/7", 30)
    due = f", due in {end['due_ms'] / 1000 - time.time():.0f} s" if end["due_ms"] else ""
    return (
        end["state"] == "COMMITTED",
        "COMMITTED within 30 s of the outage's end and an operator's retry",
        end["state"] + due,
    )


main(test)
