"""With `runtime.records` in PostgreSQL, a workflow reads that an account is open, and adds an order in another database, which is 30 ms away.
There is no deciding call. Another program waits for the account's row, and closes the account if it has no orders. It must see the order (P17, N84).
--control keeps the accounts in a configured table."""

from _lab import main
from processes import until

CONFIG = """
[runtime]
records = "shop"

[services]
shop = { driver = "postgres", url = "${SHOP}" }
ledger = { driver = "postgres", url = "${LEDGER}" }

[records]
accounts = {}
own_accounts = { service = "shop", table = "own_accounts", key_columns = ["key"], columns = ["open"] }
orders = { service = "ledger", table = "orders", key_columns = ["id"], columns = ["account"] }

[tools]
own_get = { records = "own_accounts", op = "get", key = "{key}" }
own_put = { records = "own_accounts", op = "put", key = "{key}", value = "value" }
add_order = { records = "orders", op = "put", key = "{id}", value = "value" }
"""
SCHEMAS = {
    "shop": "CREATE TABLE own_accounts (key text PRIMARY KEY, open boolean NOT NULL)",
    "ledger": "CREATE TABLE orders (id text PRIMARY KEY, account text NOT NULL)",
}


def story(lab, control):
    shop, ledger = lab.start(SCHEMAS, CONFIG, far=["ledger"])
    lab.worker()
    get, put = ("own_get", "own_put") if control else ("accounts.get", "accounts.put")
    table, closing = (
        ("own_accounts", "open = false") if control else ("records_accounts", """value = '{"open": false}'""")
    )
    lab.links["ledger"].delay, missed = 0.03, []
    for name in (f"c{i}" for i in range(8)):
        lab.submit("open-" + name, (put, {"key": name, "value": {"open": True}}))
        assert lab.ends("open-" + name) == "COMMITTED"
        with shop.connect() as session, ledger.connect() as orders:
            order = lab.submit(
                name,
                (get, {"key": name}),
                ("add_order", {"id": name, "value": {"account": name}}),
                ("accounts.put", {"key": "last", "value": {"by": name}}),
            )
            assert until(
                lambda: session.execute(f"SELECT xmax::text <> '0' FROM {table} WHERE key = '{name}'").fetchone()[0],
                20,
                0.002,
            )  # the commit has locked it
            with session.transaction():
                session.execute(f"SELECT FROM {table} WHERE key = '{name}' FOR UPDATE")
                if closed := orders.execute(f"SELECT count(*) = 0 FROM orders WHERE account = '{name}'").fetchone()[0]:
                    session.execute(f"UPDATE {table} SET {closing} WHERE key = '{name}'")
        assert lab.ends(name) == "COMMITTED"
        if closed and order.result()[0]["open"]:
            missed.append(name)
    return (
        not missed,
        "no order commits on an open account that has been closed for having none",
        f"{len(missed)} of 8 did",
    )


main(story, 110)
