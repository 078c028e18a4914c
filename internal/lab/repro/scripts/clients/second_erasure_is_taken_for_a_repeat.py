"""A model erases a customer's email, and then the phone. The second PATCH is answered as a repeat, and the workflow commits without it.

Calls are compared with their defaults filled in, where both are (id, None, None), but are now sent without those.
The second call could also be a repeat, so an abort that says so passes, if it has erased nothing.
--control has code make the same two calls.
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
customers = {name: {"email": "ada@example.com", "phone": "555"} for name in _models.FRAMEWORKS}


class CRM(BaseHTTPRequestHandler):
    def do_PATCH(self):
        customers[self.path.rpartition("/")[2]] |= json.loads(self.rfile.read(int(self.headers["Content-Length"])))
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
        erase = [[("change_customer", json.dumps({"id": messages[0]["content"], f: None}))] for f in ("email", "phone")]
        return [*erase, "Done."][len(messages) // 2]

    url, in_doubt = _models.serve(script), set()
    for name in _models.FRAMEWORKS:
        if CONTROL:
            app.run(lambda tx: bool([change_customer(tx, name, email=None), change_customer(tx, name, phone=None)]))
            continue
        try:
            app.run(lambda tx: bool(_models.run_agent(tx, name, url, [change_customer], name)))
        except sluice.AbortedError as error:
            if "a repeat or a new call" not in str(error):
                raise
            in_doubt.add(name)
    time.sleep(3)
    print(customers)  # the Agents SDK's strict mode sends no null at all, which is a recorded cost
    left = {name: [f for f in ("email", "phone") if customers[name][f]] for name in ("pydantic_ai", "langchain")}
    wrong = {name: fields for name, fields in left.items() if len(fields) != 2 * (name in in_doubt)}
    right = "both erased, or neither after an abort"
    return right, wrong or right


_rig.main(trial)
