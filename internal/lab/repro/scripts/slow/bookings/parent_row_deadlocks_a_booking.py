"""An order reads its warehouse, takes stock that refers to that warehouse, and books a carrier that may refuse. During the call a migration
adds a column to `warehouses`, which is not guarded, and waits for the read lock. After the yes, the late take checks its foreign key again,
and waits for the migration. PostgreSQL cannot see that deadlock, and Sluice does not cancel the statement. It lasts until a person ends it.
--rows: no migration. A program locks the warehouse FOR UPDATE, and then updates the customer, whom the order has read.
--control: `stock` has no foreign key."""

import sys
import threading
import time

import _lab
import processes
from processes import later

CONFIG = """
[services]
shop = { driver = "postgres", url = "${SHOP}" }

[records]
warehouses = { service = "shop", table = "warehouses", key_columns = ["name"], columns = ["city"] }
customers = { service = "shop", table = "customers", key_columns = ["name"], columns = ["city"] }
stock = { service = "shop", table = "stock", key_columns = ["sku"], columns = ["qty"], held.qty = "held" }

[tools]
warehouse = { records = "warehouses", op = "get", key = "{name}", schema.properties.name.type = "string" }
customer = { records = "customers", op = "get", key = "{name}", schema.properties.name.type = "string" }
reserve = { records = "stock", op = "add", key = "{sku}", field = "qty", amount = 1, negate = true, min = 0, schema.properties.sku.type = "string" }
"""


def story(lab, control):
    rows = "--rows" in sys.argv
    shop = _lab.Server(lab, "a").database(
        "shop",
        f"""
        CREATE TABLE warehouses (name text PRIMARY KEY, city text NOT NULL); INSERT INTO warehouses VALUES ('north', 'Leeds');
        CREATE TABLE customers (name text PRIMARY KEY, city text NOT NULL); INSERT INTO customers VALUES ('ann', 'York');
        CREATE TABLE stock (sku text PRIMARY KEY, warehouse text NOT NULL {"" if control else "REFERENCES warehouses"}, qty bigint NOT NULL CHECK (qty >= 0));
        INSERT INTO stock VALUES ('pallet', 'north', 10);""",
    )
    lab.start(CONFIG)
    answered, other = threading.Event(), ["still waits"]
    lab.stubs.answer = lambda order: answered.wait(30) and 200
    read = ("customer", {"name": "ann"}) if rows else ("warehouse", {"name": "north"})
    lab.submit(
        "order", read, ("reserve", {"sku": "pallet"}), ("book", {"order": "order"}), ("send_mail", {"order": "order"})
    )
    assert processes.until(lambda: lab.stubs.asked, 30), lab.cli("why", "order")

    def program():
        try:
            shop.sql(
                "BEGIN; SELECT FROM warehouses WHERE name = 'north' FOR UPDATE; UPDATE customers SET city = 'Hull'; COMMIT"
                if rows
                else "ALTER TABLE warehouses ADD COLUMN phone text"
            )
            other[0] = "has committed"
        except Exception as error:
            other[0] = f"got {error}".strip()

    later(program)
    assert processes.until(lambda: shop.one("SELECT count(*) FROM pg_locks WHERE NOT granted"), 10)
    answered.set()
    began = time.time()
    state = lab.ended("order", 60)
    took = time.time() - began
    time.sleep(1)
    if state != "COMMITTED":
        print(lab.cli("why", "order")[1], lab.parked())
    assert lab.stubs.orders() == ["order"]
    got = f"{took:.0f} s after the booking the order is {state}, the stock is {shop.one('SELECT qty FROM stock')}, and the other program {other[0]}"
    return state == "COMMITTED", "the booked order commits, and the other program follows it or is cancelled", got


_lab.main(story)
