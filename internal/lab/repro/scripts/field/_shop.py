"""What these cases share: a shop on PostgreSQL, and a carrier whose answer decides the commit."""

import json
import subprocess
import textwrap
import threading
import time

import psycopg
from _lab import TMP, Postgres, mock, need, write
from launch import SLUICE

STOCK = """CREATE TABLE stock (sku text PRIMARY KEY, qty bigint NOT NULL CHECK (qty >= 0));
    INSERT INTO stock SELECT 'sku' || n, 1000 FROM generate_series(0, 49) n;"""
RESERVE = """
records.stock = { service = "db", table = "stock", key_columns = ["sku"], columns = ["qty"], held.qty = "held" }
tools.reserve = { records = "stock", op = "add", key = "{sku}", field = "qty", amount = -1, min = 0 }
"""


def postgres(**settings):
    pg = Postgres()
    if settings:
        with open(f"{pg.home}/first/postgresql.conf", "a") as f:
            f.writelines(f"{name} = '{value}'\n" for name, value in settings.items())
        pg.stop()
        pg.start("first")
    pg.version = pg.sql("SHOW server_version").split()[0]
    return pg


def service(url, more=""):
    return f'services.db = {{ driver = "postgres", url = "{url}"{more and ", " + more} }}\n'


def attempt(url, *statements):
    """Runs statements in a new session. Returns the last one's seconds, and the first error or ""."""
    with psycopg.connect(url, autocommit=True) as session:
        try:
            for text in statements:
                began = time.time()
                session.execute(text)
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
            tools.book = {{ service = "carrier", decides = true, resources = ["shipment/{{order}}"], request.path = "/shipments" }}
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
    done = subprocess.run([f"{pg.bin}/psql", "-Xq", url or pg.url], input=script, capture_output=True, text=True)
    need("ERROR" not in done.stderr, done.stderr[-600:])
    return check(config)
