"""A workflow reads a permit, inserts an order and books. During the call another
program truncates the permit's partition, and is not refused.
--control: it truncates the partitioned table."""

import _shop
import database_lab

SCHEMA = """CREATE TABLE permits (year int PRIMARY KEY, valid bool) PARTITION BY LIST (year);
CREATE TABLE permits_2027 PARTITION OF permits FOR VALUES IN (2027); INSERT INTO permits VALUES (2027, true);
CREATE TABLE orders (id text PRIMARY KEY, year int);"""
CONFIG = """
[records]
permits = { service = "a", table = "permits", key_columns = ["year"], columns = ["valid"] }
orders = { service = "a", table = "orders", key_columns = ["id"], columns = ["year"], own_keys = true }
""" + _shop.record_tools("permits", "orders")


def story(lab, control):
    db, client = _shop.start(lab, SCHEMA, CONFIG)

    def ship(tx):
        if tx.call("get_permits", {"key": "2027"}):
            tx.call("put_orders", {"key": "o1", "value": {"year": 2027}})
            tx.call("book", {"key": "o1"})

    lab.stub("/set", stuck=["pay"])
    shipment = database_lab.Later(lambda: client.run(ship, id="ship"))
    assert database_lab.until(lambda: _shop.arrived(lab, "pay"), 30), shipment.error
    table = "permits" if control else "permits_2027"
    job = f"DO $$BEGIN LOCK orders; IF NOT EXISTS (SELECT FROM orders) THEN TRUNCATE {table}; END IF; END$$"
    other = database_lab.Later(db.tries, job)
    db.await_end_or_lock(other)
    lab.stub("/set", stuck=[])
    shipment.get(30)
    other.get(30)
    assert not other.is_alive()
    orders, permits = db.sql("SELECT id FROM orders"), db.sql("SELECT year FROM permits")
    return bool(orders and permits), "an order and its permit", f"orders {orders}, permits {permits}"


database_lab.main(story)
