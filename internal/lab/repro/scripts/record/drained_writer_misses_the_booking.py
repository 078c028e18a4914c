"""A workflow reads that an account is open, puts an order and books. While the call is out, another program follows the
guide: in a SERIALIZABLE transaction it drains the promises, and then closes the account if that has no order.
Its snapshot is from before the wait, so it finds no order, and the guard no longer refuses it. Both commit.
--control: the program does not drain, and tries again when it is refused."""

import _shop
import database_lab

SCHEMA = """CREATE TABLE accounts (id text PRIMARY KEY, open boolean); INSERT INTO accounts VALUES ('ann', true);
CREATE TABLE orders (id text PRIMARY KEY, account text);"""
CONFIG = """
[records]
accounts = { service = "a", table = "accounts", key_columns = ["id"], columns = ["open"] }
orders = { service = "a", table = "orders", key_columns = ["id"], columns = ["account"], own_keys = true }
""" + _shop.record_tools("accounts", "orders")
CLOSE = """BEGIN ISOLATION LEVEL SERIALIZABLE; {}
UPDATE accounts SET open = false WHERE NOT EXISTS (SELECT FROM orders WHERE account = accounts.id); COMMIT"""


def story(lab, control):
    db, client = _shop.start(lab, SCHEMA, CONFIG)

    def ship(tx):
        assert tx.call("get_accounts", {"key": "ann"})["open"]
        tx.call("put_orders", {"key": "o1", "value": {"account": "ann"}})
        tx.call("book", {"key": "o1"})

    def closed():
        return db.tries(CLOSE.format("" if control else "SELECT sluice_guard.drain_promises();")) is not None

    lab.stub("/set", stuck=["pay"])
    run = database_lab.Later(lambda: client.run(ship, id="ship"))
    assert database_lab.until(lambda: _shop.arrived(lab, "pay"), 30), run.error
    closer = database_lab.Later(database_lab.until, closed, 30)
    assert not closer.get(1)
    lab.stub("/set", stuck=[])
    assert run.get(30) and closer.get(30), run.error
    state = db.sql("SELECT open, (SELECT count(*) FROM orders) FROM accounts")
    return state == [(True, 1)], "an open account with one order", f"(open, orders) = {state}"


database_lab.main(story)
