"""A database is restored from a dump, on its running server. A lost workflow
had put an order and made an irreversible SQL statement.
Sluice names only the put. `sluice replay` restores that, and says that nothing
stays parked. The statement is gone, and nobody is told.
--control: PostgreSQL is also restarted after the restore."""

import signal
import time

import _shop
import database_lab

CONFIG = """
[records]
orders = { service = "a", table = "orders", key_columns = ["id"], columns = ["cents"] }

[tools.invoice]
service = "a"
tier = "irreversible"
never_refuses = true
schema.additionalProperties = true
resources = ["invoices/{key}"]
request = { sql = "INSERT INTO invoices VALUES ($1)", params = ["{key}"] }
""" + _shop.record_tools("orders")


def story(lab, control):
    client, db = _shop.start(
        lab, CONFIG, a="CREATE TABLE orders (id text PRIMARY KEY, cents bigint); CREATE TABLE invoices (id text)"
    )

    def order(id):
        def workflow(tx):
            tx.call("put_orders", {"key": id, "value": {"cents": 100}})
            tx.call("invoice", {"key": id})

        return _shop.attempt(client, id, workflow, 40)

    def rows(table):
        return [r[0] for r in db.sql(f"SELECT id FROM {table} ORDER BY 1")]

    assert order("1") == "committed" and database_lab.until(lambda: rows("invoices") == ["1"], 10)
    dump = db.folder("dump") / "a.dump"
    db.tool("pg_dump", "-Fc", "-f", dump, db.url())
    assert order("2") == "committed" and database_lab.until(lambda: rows("invoices") == ["1", "2"], 10)
    time.sleep(1)
    db.tool("pg_restore", "--clean", "--single-transaction", "-d", db.url(), dump)
    if control:
        lab.kill(db.primary, number=signal.SIGINT), lab.start(db.primary), db.wait()
    third = database_lab.Later(order, "3")
    assert database_lab.until(lambda: any(p["workflow"] == "2" for p in _shop.parked(lab)), 20)
    time.sleep(2)
    print(lab.cli("replay", "a")[1].strip())
    third.get(45), time.sleep(5)
    parked = [p["workflow"] for p in _shop.parked(lab)]
    return (
        "2" in rows("invoices") or "2" in parked,
        "invoice 2 in the table, or parked as lost",
        f"orders {rows('orders')}, invoices {rows('invoices')}, parked {parked}",
    )


database_lab.main(story)
