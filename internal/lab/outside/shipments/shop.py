"""The shop's tables, its carrier and its mail, beside a cluster."""

import contextlib
import json
import random
import re
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

from cluster import Cluster
from databases import Database

Json = dict[str, Any]
DDL = "tools check prints what a promise needs"
HERE = Path(__file__).parent
SECOND = '\n[services.db2]\ndriver = "postgres"\nurl = "${LAB_POSTGRES2}"\ntimeout = "4s"\n'


class Carrier(ThreadingHTTPServer):
    """Takes bookings and mails once for each key. A booking's own arguments say whether it is refused."""

    request_queue_size = 256

    def __init__(self, address: str) -> None:
        host, port = address.split(":")
        super().__init__((host, int(port)), Request)
        self.events: dict[str, Json] = {}  # by key
        self.stalled: set[str] = set()  # the workflows whose bookings get no answer for now
        self.mode = "up"  # or "down", or "mute", which loses every reply
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def kinds(self, workflow: str) -> list[str]:
        return [event["k"] for event in list(self.events.values()) if event["key"] == workflow]


class Request(BaseHTTPRequestHandler):
    server: Carrier

    def do_POST(self) -> None:
        with contextlib.suppress(OSError, json.JSONDecodeError):  # its gateway has been killed
            arguments = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
            if self.server.mode == "down":
                return self.answer(503, {})
            kind = "mail" if self.path == "/mail" else "refusal" if arguments.get("refuse") else "booking"
            key = self.headers["Idempotency-Key"]
            self.server.events.setdefault(key, arguments | {"k": kind, "t": time.time()})
            time.sleep(random.uniform(0.02, 0.3))
            while arguments["key"] in self.server.stalled:
                time.sleep(0.02)
            if self.server.mode == "up":
                self.answer(*((422, {"why": "no room"}) if kind == "refusal" else (200, {"id": key})))

    def answer(self, status: int, body: Json) -> None:
        self.send_response(status)
        self.send_header("Content-Type", "application/json")
        self.send_header("Content-Length", str(len(text := json.dumps(body).encode())))
        self.end_headers()
        self.wfile.write(text)

    def log_message(self, *_: Any) -> None:
        pass


class Shop:
    def __init__(self, c: Cluster) -> None:
        self.c, self.carrier, two = c, Carrier(c.address("carrier")), len(c.databases) > 1
        text = (HERE / "sluice.toml").read_text().replace("CARRIER", "http://" + c.address("carrier"))
        if c.folder.name.endswith("_prepared"):  # a shipment that overwrites a route has early writes beside late ones
            text = text.replace('columns = ["n"], sole_writer = true', 'columns = ["n"]')
        c.boot(text.replace("LEDGER", "db2" if two else "db") + (SECOND if two else ""))
        for database in c.databases:
            assert (done := database.sql((HERE / "schema.sql").read_text())).returncode == 0, done.stderr
        passed_before, said = self.check()
        databases = {"db" + database.number: database for database in c.databases}
        ran = [databases[name].sql(ddl) for name, ddl in re.findall(r"\n-- .* of service (\w+)\n(.*)", said)]
        errors = [done.stderr for done in ran if done.returncode]
        passed, then = self.check()
        c.judge(DDL, not passed_before and not errors and passed, [errors, then])

    def check(self) -> tuple[bool, str]:
        return self.c.cli("tools", "check", self.c.folder / "sluice.toml", env=self.c.urls("operator"), patience=60)

    def database(self, table: str) -> Database:
        return self.c.databases[-1 if table in ("accounts", "revenue") else 0]

    def sql(self, table: str, text: str) -> str:
        """Returns what a statement in a table's database prints, or else its error."""
        done = self.database(table).sql(text)
        return (done.stderr if done.returncode else done.stdout).strip()

    def reserved(self) -> list[str]:
        """Lists every pin, and every row that has held units."""
        pins = [self.sql(table, f"TABLE sluice_pins_{table}") for table in ("goods", "accounts", "revenue")]
        pins += [self.sql(table, "SELECT promise FROM sluice_guard.kept") for table in ("goods", "accounts")]
        held = [self.sql(table, f"SELECT * FROM {table} WHERE held <> 0") for table in ("goods", "accounts")]
        return "\n".join(pins + held).split()

    def reconfigure(self) -> Json:
        present = self.c.insist("GetConfiguration")
        text = present.get("text", "").replace('"Books.', '"Books..')
        return self.c.ask("Configure", patience=20, text=text, replaces=present["version"]) if text else present
