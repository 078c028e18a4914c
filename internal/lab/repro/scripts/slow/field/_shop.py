"""What these cases share: a shop on PostgreSQL, and a carrier whose answer decides the commit."""

import collections
import json
import subprocess
import textwrap
import threading
import time

import psycopg
from _lab import TMP, mock, need, write
from launch import PG_BIN, SLUICE
from sqlalchemy import create_engine
from sqlalchemy.orm import sessionmaker

ORDERS = "CREATE TABLE orders (id serial PRIMARY KEY, request int NOT NULL);"
PLACE = """
tools.place = { service = "db", resources = ["orders/{order}"], own_rows = true, schema.properties.order.type = "integer", request = { sql = "INSERT INTO orders (request) VALUES ($1)", params = ["{order}"] } }
"""


def sessions(url, **options):
    """SQLAlchemy's sessionmaker, with its defaults."""
    return sessionmaker(create_engine(url.replace("postgres://", "postgresql+psycopg://"), **options))


def as_role(pg, role):
    return pg.url.replace("//postgres@", f"//{role}@")


def service(url, more=""):
    return f'services.db = {{ driver = "postgres", url = "{url}"{more and ", " + more} }}\n'


def attempt(url, *statements):
    """Runs statements in a new session. Returns the last one's seconds, and the first error or ""."""
    with psycopg.connect(url, autocommit=True) as session:
        try:
            for statement in statements:
                began = time.time()
                session.execute(statement)
        except psycopg.Error as error:
            return time.time() - began, f"{error.sqlstate} {error.diag.message_primary}"
        return time.time() - began, ""


class Carrier:
    """Books once for each key. It answers only while `open` is set."""

    def __init__(self, seconds=0.0):
        self.booked, self.open, self.seconds = {}, threading.Event(), seconds
        self.open.set()
        self.config = textwrap.dedent(f"""
            services.carrier = {{ url = "{mock(self.answer)}", dedupe = "key", key_lifetime = "24h", remembers_refusals = true, done.has = ["tracking"], refused = {{ status = [422], has = ["error"] }} }}
            tools.book = {{ service = "carrier", decides = true, resources = ["shipment/{{order}}"], schema.properties.order.type = "integer", request.path = "/shipments" }}
        """)

    def answer(self, request, body):
        self.booked.setdefault(request.headers["Idempotency-Key"], json.loads(body))
        time.sleep(self.seconds)
        self.open.wait()
        return 201, {"tracking": "T1"}, {}


def check(config):
    done = subprocess.run(
        [SLUICE, "tools", "check", write("checked.toml", config)], capture_output=True, text=True, cwd=TMP, timeout=100
    )
    return done.returncode, (done.stdout + done.stderr).strip()


def prepare(pg, config, url=None):
    """Runs the SQL that `sluice tools check` prints, as docs/services.md does, and returns a second check."""
    lines = check(config)[1].splitlines()
    script = "\n".join(after for line, after in zip(lines, lines[1:], strict=False) if line.startswith("-- "))
    done = subprocess.run([f"{PG_BIN}/psql", "-Xq", url or pg.url], input=script, capture_output=True, text=True)
    need("ERROR" not in done.stderr, done.stderr[-600:])
    return check(config)


def outcome(app, ids, seconds):
    """Waits for submissions to end. Returns how many are in each state, and one's reason."""
    left, deadline = list(ids), time.time() + seconds
    while left and time.time() < deadline:
        if app.status(left[-1]).state in ("COMMITTED", "FAILED", "PARKED"):
            left.pop()
        else:
            time.sleep(0.2)
    found = [app.status(id) for id in ids]
    return dict(collections.Counter(s.state for s in found)), next(
        (s.reason for s in found if s.state != "COMMITTED" and s.reason), ""
    )
