"""The accounts come to Sluice's database by logical replication. A workflow reads that an account is open, puts an order
and books a carrier that decides. While the call is out, another program closes the account at its source, waits until
that has arrived, and then cancels all its orders. The guard's triggers do not fire for a subscription, so the closed
account gets an order after both. `sluice tools check` finds no mistake (B14, D17, D14k).
--control: the program updates the table itself, and so is refused until the order is in."""

import _shop
import database_lab

ACCOUNTS = "CREATE TABLE accounts (id text PRIMARY KEY, open boolean);"
CONFIG = """
[records]
accounts = { service = "a", table = "accounts", key_columns = ["id"], columns = ["open"] }
orders = { service = "a", table = "orders", key_columns = ["id"], columns = ["account"], own_keys = true }
""" + _shop.record_tools("accounts", "orders")


def story(lab, control):
    source = database_lab.Postgres(lab, "source", ACCOUNTS + "INSERT INTO accounts VALUES ('ann', true)")
    source.sql("ALTER SYSTEM SET wal_level = logical")
    lab.kill(source.primary, number=2)
    lab.start(source.primary)
    source.wait()
    source.sql("CREATE PUBLICATION accounts FOR TABLE accounts")
    db, client = _shop.start(lab, ACCOUNTS + "CREATE TABLE orders (id text PRIMARY KEY, account text)", CONFIG)
    db.sql(f"CREATE SUBSCRIPTION accounts CONNECTION '{source.url()}' PUBLICATION accounts")
    assert database_lab.until(lambda: db.sql("SELECT 1 FROM pg_subscription_rel WHERE srsubstate = 'r'"), 30)
    sound, said = lab.prepare_tables()
    assert sound, said

    def ship(tx):
        assert tx.call("get_accounts", {"key": "ann"})["open"]
        tx.call("put_orders", {"key": "o1", "value": {"account": "ann"}})
        tx.call("book", {"key": "o1"})

    def close():
        writer = db if control else source
        assert database_lab.until(lambda: writer.tries("UPDATE accounts SET open = false") is not None, 30)
        assert database_lab.until(lambda: db.sql("SELECT 1 FROM accounts WHERE NOT open"), 30)
        db.sql("DELETE FROM orders")
        return True

    lab.stub("/set", stuck=["pay"])
    run = database_lab.Later(lambda: client.run(ship, id="ship"))
    assert database_lab.until(lambda: _shop.arrived(lab, "pay"), 30), run.error
    closer = database_lab.Later(close)
    closer.get(2)
    lab.stub("/set", stuck=[])
    assert run.get(30) and closer.get(30), (run.error, closer.error)
    state = db.sql("SELECT open, (SELECT count(*) FROM orders) FROM accounts")
    return state == [(False, 0)], "a closed account with no order", f"(open, orders) = {state}"


database_lab.main(story)
