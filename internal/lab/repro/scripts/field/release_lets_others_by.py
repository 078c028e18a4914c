"""The carrier has taken a booking and hangs. The shop's own update of the order's customer waits, and the operator runs `sluice release`.
The update goes through. When the carrier answers at last, the order is made once. --control releases nothing, and lets the carrier answer first."""

import subprocess
import threading

from _lab import Nodes, need, until, verdict, write
from _shop import RESERVE, STOCK, Carrier, attempt, postgres, prepare, service
from launch import CONTROL, SLUICE

import sluice

pg, carrier = postgres(max_prepared_transactions=16), Carrier()
pg.sql(STOCK + "CREATE TABLE customers (id int PRIMARY KEY, n int NOT NULL); INSERT INTO customers VALUES (1, 0)")
config = service(pg.url) + carrier.config + RESERVE
config += """
records.customers = { service = "db", table = "customers", key_columns = ["id"], columns = ["n"] }
tools.count = { records = "customers", op = "add", key = "1", field = "n", amount = 1 }
"""
code, said = prepare(pg, config)
need(code == 0, said)
client = sluice.Client(Nodes(config).address)


def ship(tx):
    tx.call("reserve", {"sku": "sku1"})
    tx.call("count", {})
    tx.call("book", {"order": 1})


def release(age):
    command = [SLUICE, "release", write("released.toml", config), "--older-than", age]
    return subprocess.run(command, capture_output=True, text=True, timeout=30, check=True).stdout


def update():
    return attempt(pg.url, "SET lock_timeout = '300ms'", "UPDATE customers SET n = n + 10")[1]


carrier.open.clear()
threading.Thread(target=client.run, args=[ship], kwargs={"id": "order/1"}, daemon=True).start()
need(until(lambda: carrier.booked, 10), "the call has not left")
need("has no promise" in release("1h") and update().startswith("55P03"), "a young promise must keep its row")
if CONTROL:
    carrier.open.set()
    until(lambda: pg.sql("SELECT count(*) FROM pg_prepared_xacts") == "0", 10)
said = "released" if CONTROL else release("0s")
error = update()
carrier.open.set()
state = "SELECT concat_ws(' ', n, qty, held, (SELECT count(*) FROM pg_prepared_xacts)) FROM customers, stock WHERE sku = 'sku1'"
until(lambda: pg.sql(state) == "11 999 0 0", 10)
got = pg.sql(state)
verdict(
    "released" in said and not error and got == "11 999 0 0",
    "the update to pass, and the rows 11 999 0 0",
    f"{said!r}, {error or 'no error'} and {got}",
)
