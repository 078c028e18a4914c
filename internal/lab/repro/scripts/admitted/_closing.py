"""Another program closes an account while a workflow that has read it books a carrier."""

import _lab
import _shop

SCHEMA = """CREATE TABLE customers (name text PRIMARY KEY, open boolean NOT NULL); INSERT INTO customers VALUES ('ann', true);
CREATE TABLE orders (id text PRIMARY KEY, customer text NOT NULL REFERENCES customers)"""
CONFIG = """
[records]
customers = { service = "a", table = "customers", key_columns = ["name"], columns = ["open"] }
orders = { service = "a", table = "orders", key_columns = ["id"], columns = ["customer"], own_keys = true }
""" + _shop.record_tools("customers", "orders")
SQL_READ = """
[tools.is_open]
service = "a"
tier = "read"
resources = ["account/{key}"]
request = { sql = "SELECT open FROM customers WHERE name = $1", params = ["{key}"] }
"""
# Above READ COMMITTED a lock must precede the snapshot. See old-snapshot-skews-beside-any-writer.
BEGINNINGS = ["BEGIN;"] + [
    f"BEGIN ISOLATION LEVEL {level}; LOCK TABLE orders IN SHARE MODE;" for level in ("REPEATABLE READ", "SERIALIZABLE")
]
CLOSE = """SELECT FROM customers WHERE name = 'ann' FOR UPDATE;
UPDATE customers SET open = false WHERE name = 'ann' AND NOT EXISTS (SELECT FROM orders WHERE customer = 'ann'); COMMIT"""


def story(lab, by_sql, beginnings=BEGINNINGS):
    db, web = _lab.Postgres(lab, SCHEMA), _shop.Services()
    lab.configure(CONFIG + SQL_READ * by_sql + web.config, a=db)
    gateway = _lab.Cluster(lab).gateway()

    def ship(tx):
        if (tx.call("is_open", {"key": "ann"})["rows"][0] if by_sql else tx.call("get_customers", {"key": "ann"}))[
            "open"
        ]:
            tx.call("put_orders", {"key": "o1", "value": {"customer": "ann"}})
            tx.call("book", {"key": "o1"})

    web.slow = not lab.control
    shipment = _lab.Later(_lab.attempt, gateway.client(), "ship", ship, 50)
    assert _lab.until(lambda: shipment.value or web.slow and web.made("book"), 30), shipment.error
    others = [_lab.Later(db.tries, begin + CLOSE) for begin in beginnings]
    others[0].get(5)  # it may be refused, or wait
    web.slow = False
    ended, closing = shipment.get(55), [other.get(20) for other in others]
    got = db.one("SELECT open FROM customers"), db.one("SELECT count(*) FROM orders"), len(web.made("book"))
    return (
        got == (True, 1, 1) or got == (False, 0, 0) and not lab.control,
        "an open account with its order and booking, or a closed one with neither",
        "open {}, {} order, {} booking".format(*got) + f"; the workflow: {ended}; the other programs: {closing}",
    )
