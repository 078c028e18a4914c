"""A program closes an account in one database, while a workflow that has read it books and puts an order in another."""

import time

import _far
import _shop
import database_lab
import psycopg

import sluice

CONFIG = """
[services.b]
driver = "postgres"
url = "${PG_B}"

[records]
accounts = { service = "a", table = "accounts", key_columns = ["id"], columns = ["open"] }
visits = { service = "a", table = "visits", key_columns = ["id"], columns = ["account"], own_keys = true }
orders = { service = "b", table = "orders", key_columns = ["id"], columns = ["account"], own_keys = true }
""" + _shop.record_tools("accounts", "visits", "orders")


def allow_prepared(lab, db, count):
    lab.kill(db.primary, number=2)
    lab.commands[db.primary][0].append(f"--max_prepared_transactions={count}")
    lab.start(db.primary)
    db.wait()


def story(lab, control, visits):
    lab.stubs()
    accounts = database_lab.Postgres(lab, "a", "CREATE TABLE accounts (id text PRIMARY KEY, open boolean)")
    orders = database_lab.Postgres(lab, "b", "CREATE TABLE orders (id text PRIMARY KEY, account text)")
    allow_prepared(lab, orders if control else accounts, 0)
    accounts.sql("CREATE TABLE visits (id text PRIMARY KEY, account text)")
    accounts.sql("INSERT INTO accounts VALUES ('ann', true)")
    lab.write_config(_shop.SERVICES + CONFIG)
    sound, said = lab.prepare_tables()
    assert sound, said
    lab.write_config(_shop.SERVICES + CONFIG.replace("${PG_B}", _far.url(lab.addr(orders.primary), 0.05)))
    lab.cluster()

    def ship(tx):
        assert tx.call("get_accounts", {"key": "ann"})["open"]
        if visits:
            tx.call("put_visits", {"key": "v1", "value": {"account": "ann"}})
        tx.call("put_orders", {"key": "o1", "value": {"account": "ann"}})
        tx.call("book", {"key": "o1"})

    def start(name):
        run = database_lab.Later(lambda: sluice.Client(lab.addr("g1")).run(ship, id=name))
        database_lab.until(lambda: run.error or _shop.arrived(lab, "pay"), 90)
        return run

    def close():
        with accounts.connect() as first, orders.connect() as second:
            while True:
                try:
                    first.execute("UPDATE accounts SET open = false")
                    return second.execute("DELETE FROM orders")
                except psycopg.errors.SerializationFailure:
                    time.sleep(0.005)

    lab.stub("/set", stuck=["pay"])
    run = start("ship")
    if "set max_prepared_transactions" in str(run.error) and not _shop.arrived(lab, "pay"):
        allow_prepared(lab, accounts, 16)
        time.sleep(5)  # until the gateway asks for the setting again
        run = start("ship again")
    assert _shop.arrived(lab, "pay"), run.error
    closer = database_lab.Later(close)
    assert not closer.get(0.5)
    lab.stub("/set", stuck=[])
    assert run.get(30) and closer.get(30), (run.error, closer.error)
    state = accounts.sql("SELECT open FROM accounts")[0][0], len(orders.sql("TABLE orders"))
    return state == (False, 0), "a closed account with no order", f"(open, orders) = {state}"
