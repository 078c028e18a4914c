"""A carrier that takes 50 to 300 ms and may refuse, and a mail service. Usage: outside.py PORT"""

import json
import random
import sys
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

answers: dict[str, tuple[int, dict]] = {}  # by Idempotency-Key
done: dict[str, list] = {"bookings": [], "mails": []}
lock = threading.Lock()


def act(path: str, body: dict) -> tuple[int, dict]:
    if path == "/mails":
        done["mails"].append(f"{body['to']}: {body['text']}")
        return 201, {"id": len(answers)}
    if body["zip"] == "00000":
        return 422, {"error": "no service to that address"}
    done["bookings"].append([body["order"], tracking := f"TRK{len(answers):06}"])
    return 201, {"tracking": tracking}


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def do_GET(self) -> None:
        self.reply(200, done)

    def do_POST(self) -> None:
        body, key = json.loads(self.rfile.read(int(self.headers["Content-Length"]))), self.headers["Idempotency-Key"]
        time.sleep(random.uniform(0.05, 0.3))
        with lock:
            if key not in answers:
                answers[key] = act(self.path, body)
        self.reply(*answers[key])

    def reply(self, status: int, body: dict) -> None:
        data = json.dumps(body).encode()
        self.send_response(status)
        self.send_header("Content-Length", str(len(data)))
        self.end_headers()
        self.wfile.write(data)

    def log_message(self, *_: object) -> None:
        pass


ThreadingHTTPServer.request_queue_size = 512
ThreadingHTTPServer(("127.0.0.1", int(sys.argv[1])), Handler).serve_forever()
