"""A service answers in ISO-8859-1, and says so. For a customer named Müller, its charge shows the done sign, and yet has no result.

The workflow is handed None, with no error. When it aborts, the refund is parked for lack of the id, which was plain ASCII and which Sluice had seen.
In the same way a booking stands, and the mail that quotes its id is parked. With --control the customer is Miller.
"""

import http.server
import json
import threading

import _rig
from launch import CONTROL
from ports import free_port
from processes import until


def trial():
    import sluice

    heard = []

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
            heard.append(self.path)
            text = json.dumps({**body, "id": "ch_1"}, ensure_ascii=False).encode("latin-1")
            self.send_response(200)
            self.send_header("Content-Type", "application/json; charset=ISO-8859-1")
            self.send_header("Content-Length", str(len(text)))
            self.end_headers()
            self.wfile.write(text)

        def log_message(self, *_):
            pass

    server = http.server.ThreadingHTTPServer(("127.0.0.1", free_port()), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    held = 'service = "s", never_refuses = true, resources = [], schema.properties.text.type = "string"'
    gateway = _rig.Cluster(f"""
        services.s = {{ url = "http://127.0.0.1:{server.server_port}", dedupe = "key", key_lifetime = "24h", done.has = ["id"] }}
        tools.charge = {{ service = "s", tier = "reversible", resources = [], undo_leaves_trace = false, request.path = "/charge", undo = {{ path = "/refund/{{@result.id}}" }} }}
        tools.book = {{ {held}, request.path = "/book" }}
        tools.mail = {{ {held}, request.path = "/mail" }}""").gateway
    name = "Miller" if CONTROL else "Müller"

    def aborted(tx):
        print("the charge returned", tx.call("charge", {"text": name}))
        raise LookupError("no stock")

    with sluice.App(gateway) as app:
        try:
            app.run(aborted)
        except LookupError:
            pass
        app.run(lambda tx: tx.call("mail", {"text": "Booked as " + tx.call("book", {"text": name}).ref("id")}))
    until(lambda: len(heard) == 4, 5)
    print(_rig.cli(gateway, "parked"))
    return ["/book", "/charge", "/mail", "/refund/ch_1"], sorted(heard)


_rig.main(trial)
