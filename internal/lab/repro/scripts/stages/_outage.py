"""Two services: payments, which is up, and rates, which answers 503 until told otherwise."""

import http.server
import threading

CONFIGURATION = """
[services.payments]
url = "http://ADDRESS"
done = "2xx"
dedupe = "key"
key_lifetime = "24h"

[tools.charge]
service = "payments"
tier = "reversible"
resources = []
undo_leaves_trace = false
request.path = "/charge"
undo.path = "/refund"

[tools.rate]
service = "rates"
tier = "read"
resources = ["rate/{lane}"]
request.path = "/rate"

[services.rates]
url = "http://ADDRESS"
done = "2xx"
"""


class Services(http.server.BaseHTTPRequestHandler):
    down, charges = True, set()

    def answer(self):
        self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if self.path == "/charge":
            self.charges.add(self.headers["Idempotency-Key"])
        self.send_response(503 if self.path.startswith("/rate") and self.down else 200)
        self.send_header("Content-Type", "application/json")
        self.send_header("Content-Length", "1")
        self.end_headers()
        self.wfile.write(b"5")

    do_GET, do_POST, log_message = answer, answer, lambda *_: None


def start():
    """Returns the configuration, which ends in the table of the service that is down."""
    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Services)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return CONFIGURATION.replace("ADDRESS", f"127.0.0.1:{server.server_port}")
