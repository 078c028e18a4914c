"""Two programs each start a SERIALIZABLE transaction by draining the promises, of which none is open. The first closes an
account and commits. The second, which has waited for it, then takes PostgreSQL's serialization failures for an open promise.
It waits for ever, and keeps every workflow with a deciding call waiting too (D14k, R1).
--control: the transactions are REPEATABLE READ."""

import _shop
import database_lab

SCHEMA = """CREATE TABLE accounts (id text PRIMARY KEY, open boolean); INSERT INTO accounts VALUES ('ann', true);
CREATE TABLE orders (id text PRIMARY KEY, account text);"""
CONFIG = """
[records]
accounts = { service = "a", table = "accounts", key_columns = ["id"], columns = ["open"] }
orders = { service = "a", table = "orders", key_columns = ["id"], columns = ["account"], own_keys = true }
""" + _shop.record_tools("accounts", "orders")


def story(lab, control):
    db, client = _shop.start(lab, SCHEMA, CONFIG)
    drain = f"BEGIN ISOLATION LEVEL {'REPEATABLE READ' if control else 'SERIALIZABLE'}; SELECT sluice_guard.drain_promises();"

    def ship(tx):
        tx.call("put_orders", {"key": "o1", "value": {"account": "bob"}})
        tx.call("book", {"key": "o1"})

    with db.connect() as first:
        first.execute(drain)
        second = database_lab.Later(db.tries, drain + "COMMIT")
        assert database_lab.until(lambda: db.sql("SELECT 1 FROM pg_locks WHERE NOT granted"), 30)
        first.execute("UPDATE accounts SET open = false; COMMIT")
    booked = bool(database_lab.Later(lambda: client.run(ship, id="ship")).get(20))
    second.join(1)
    return (
        booked and not second.is_alive(),
        "the second drain to end, and a workflow to book",
        f"still draining: {second.is_alive()}, booked: {booked}",
    )


database_lab.main(story)
