"""A model changes only a customer's email. Through an adapter, the service is
sent "phone": null too, which a PATCH takes as "erase it".

docs/python.md says of @app.configured: "A default of None is not sent." --control has code make the same call.
"""

import json
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import _models
import _rig
from launch import CONTROL

import sluice

CONFIG = """
[services.crm]
url = "http://127.0.0.1:%d"
done = "2xx"
dedupe = "key"
key_lifetime = "24h"

[tools.change_customer]
service = "crm"
tier = "irreversible"
never_refuses = true
resources = ["customer/{id}"]
request = { method = "PATCH", path = "/customers/{id}" }
schema = { type = "object", required = ["id"], properties = { id.type = "string", email.type = ["string", "null"], phone.type = ["string", "null"] } }
"""
patches = {}


class CRM(BaseHTTPRequestHandler):
    def do_PATCH(self):
        patches[self.path.rpartition("/")[2]] = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        self.wfile.write(b"HTTP/1.0 200 OK\r\nContent-Type: application/json\r\nContent-Length: 2\r\n\r\n{}")


def trial():
    crm = ThreadingHTTPServer(("127.0.0.1", 0), CRM)
    threading.Thread(target=crm.serve_forever, daemon=True).start()
    with open(config := f"{_rig.TMP}/sluice.toml", "w") as file:
        file.write(CONFIG % crm.server_port)
    app = sluice.App(_rig.dev("--config", config))

    @app.configured
    def change_customer(id: str, email: str | None = None, phone: str | None = None) -> None: ...

    def script(messages):
        return (
            [("change_customer", json.dumps({"id": messages[0]["content"], "email": "ada@example.com"}))]
            if len(messages) == 1
            else "Done."
        )

    url = _models.serve(script)
    for name in _models.FRAMEWORKS:
        if CONTROL:
            app.run(lambda tx: bool(change_customer(tx, name, email="ada@example.com")))
        else:
            app.run(lambda tx: bool(_models.run_agent(tx, name, url, [change_customer], name)))
        while name not in patches:
            time.sleep(0.1)
        print(name, "sent", patches[name])
    return "no phone in any PATCH", [
        name for name, patch in patches.items() if "phone" in patch
    ] or "no phone in any PATCH"


_rig.main(trial)
