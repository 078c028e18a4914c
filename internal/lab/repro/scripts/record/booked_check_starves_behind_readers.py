"""Stock has the usual `updated_at` trigger. A workflow checks that there are 2 units,
and books. Meanwhile other bookings, which only read that row, by a get or with SQL, begin to overlap.
The first one's carrier says yes, but its order and its mail wait while they go on.
--control: there is no trigger."""

import threading
import time

import _shop
import database_lab

SCHEMA = """CREATE TABLE stock (sku text PRIMARY KEY, n bigint NOT NULL, updated_at timestamptz); INSERT INTO stock VALUES ('pallet', 10);
CREATE TABLE orders (id text PRIMARY KEY, n int);"""
TRIGGER = """CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN NEW.updated_at := now(); RETURN NEW; END$$;
CREATE TRIGGER touch BEFORE UPDATE ON stock FOR EACH ROW EXECUTE FUNCTION touch();"""
CONFIG = """
[records]
stock = { service = "a", table = "stock", key_columns = ["sku"], columns = ["n"], held.n = "held", never_refuses = true }
orders = { service = "a", table = "orders", key_columns = ["id"], columns = ["n"], own_keys = true }

[tools.has]
records = "stock"
op = "check"
key = "{key}"
field = "n"
min = "n"
schema.properties = { key.type = "string", n = { type = "integer", minimum = 1 } }

[tools.total]
service = "a"
tier = "read"
resources = []
request.sql = "SELECT sum(n)::int AS n FROM stock"

[tools.book_a_count]
service = "carrier"
decides = true
resources = ["booking/{key}"]
request.path = "/hold"
""" + _shop.record_tools("stock", "orders")


def story(lab, control):
    _, client = _shop.start(lab, SCHEMA + ("" if control else TRIGGER), CONFIG)
    over = threading.Event()

    def ship(tx):
        tx.call("has", {"key": "pallet", "n": 2})
        tx.call("put_orders", {"key": "o1", "value": {"n": 2}})
        tx.call("book", {"key": "o1"})
        tx.call("mail", {"key": "o1"})

    def count(id, by_sql):
        def body(tx):
            row = tx.call("total", {})["rows"][0] if by_sql else tx.call("get_stock", {"key": "pallet"})
            tx.call("put_orders", {"key": id, "value": row})
            tx.call("book_a_count", {"key": id})

        client.run(body, id=id)

    def others():
        while not over.wait(0.2):
            for by_sql in False, True:
                database_lab.Later(count, f"count-{time.monotonic_ns()}", by_sql)

    lab.stub("/set", stuck=["pay"], slow={"hold": 1})
    shipment = database_lab.Later(lambda: client.run(ship, id="ship"))
    assert database_lab.until(lambda: _shop.arrived(lab, "pay"), 30), shipment.error
    database_lab.Later(others)
    time.sleep(0.7)
    lab.stub("/set", stuck=[])
    mails = database_lab.until(lambda: _shop.made(lab, "mail"), 6)
    over.set()
    return (
        mails == ["o1"],
        "the booking's mail",
        f"bookings {_shop.made(lab, 'pay')} and mails {mails}, after {len(_shop.made(lab, 'hold'))} later bookings",
    )


database_lab.main(story)
