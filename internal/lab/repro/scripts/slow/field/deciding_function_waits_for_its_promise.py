"""A workflow gets a customer as a record, and places an order. Its deciding function takes payment through a SQLAlchemy session on the same
database, and first locks that customer, as such code does. It writes only its own table. The workflow must commit, or be refused.
--control leaves the lock out. --report has the workflow sum the payments with SQL instead, and the function lock nothing.
"""

import sys

from _lab import Nodes, Postgres, need, verdict
from _shop import ORDERS, PLACE, outcome, prepare, service, sessions
from launch import CONTROL
from sqlalchemy import text

import sluice
from sluice.sqlalchemy import Database

REPORT = "--report" in sys.argv
pg = Postgres(max_prepared_transactions=100)
pg.sql(
    ORDERS
    + """CREATE TABLE customers (name text PRIMARY KEY, credit int NOT NULL); INSERT INTO customers VALUES ('ann', 5000);
    CREATE TABLE payments (id serial PRIMARY KEY, customer text NOT NULL REFERENCES customers, cents int NOT NULL)"""
)
config = (
    service(pg.url)
    + PLACE
    + """
records.customers = { service = "db", table = "customers", key_columns = ["name"], columns = ["credit"] }
tools.customer = { records = "customers", op = "get", key = "{name}" }
tools.paid = { service = "db", tier = "read", resources = ["payments/{name}"], request = { sql = "SELECT count(*) FROM payments WHERE customer = $1", params = ["{name}"] } }
"""
)
code, said = prepare(pg, config)
need(code == 0, said)
nodes = Nodes(config)
app = sluice.App(nodes.address)
shop = Database(app, sessions(pg.url), service="db")


@shop.irreversible(decides=True, resources=["payments/{name}"])
def pay(db, name: str, cents: int) -> None:
    lock = "" if CONTROL or REPORT else " FOR NO KEY UPDATE"
    credit = db.scalar(text("SELECT credit FROM customers WHERE name = :name" + lock), {"name": name})
    if (
        db.scalar(text("SELECT coalesce(sum(cents), 0) FROM payments WHERE customer = :name"), {"name": name}) + cents
        > credit
    ):
        raise sluice.Refused("over the credit limit")
    db.execute(text("INSERT INTO payments (customer, cents) VALUES (:name, :cents)"), {"name": name, "cents": cents})


@app.workflow
def order(tx, n: int) -> None:
    tx.call("paid" if REPORT and not CONTROL else "customer", {"name": "ann"})
    tx.call("place", {"order": n})
    pay(tx, "ann", 900)


app.start()
states, reason = outcome(app, [order.options(id="order/1").start(1).id], 75)
stuck = pg.sql("SELECT count(*) FROM pg_stat_activity WHERE 0 = ANY (pg_blocking_pids(pid))")
prepared, rows = (
    pg.sql("SELECT count(*) FROM pg_prepared_xacts"),
    pg.sql("SELECT (SELECT count(*) FROM orders), count(*) FROM payments"),
)
print(nodes.cli("status")[1], nodes.cli("parked")[1], nodes.cli("why", "order/1")[1], sep="\n")
verdict(
    (states, rows) in [({"COMMITTED": 1}, "1|1"), ({"FAILED": 1}, "0|0"), ({"PARKED": 1}, "0|0")] and stuck == "0",
    "an end within 75 s",
    f"{states}, orders and payments {rows}, {prepared} prepared transactions and {stuck} sessions that wait for them on {pg.version}. {reason}",
)
