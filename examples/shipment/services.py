"""Stands for the bank, the carrier and the mail service. It prints each request once, however often that is sent.

It declines the card of an order whose id starts with "broke", and has no room for one that starts with "huge".
"""

import json
import os
from http.server import BaseHTTPRequestHandler, HTTPServer

REFUSED = ("/charge/broke", "/book/huge")
keys: set[str] = set()


class Services(BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        refused = self.path.startswith(REFUSED)
        if not refused and self.headers["Idempotency-Key"] not in keys:
            keys.add(self.headers["Idempotency-Key"])
            print(self.path, body.get("text", body.get("cents", "")), flush=True)
        self.send_response_only(422 if refused else 200)
        answer = b'{"error": "declined"}' if refused else b"{}"
        self.send_header("Content-Length", str(len(answer)))
        self.end_headers()
        self.wfile.write(answer)


HTTPServer.request_queue_size = 1024
HTTPServer(("127.0.0.1", int(os.getenv("PORT", "8080"))), Services).serve_forever()
