"""One story for the known rows in which another program misses a booked order. The order finds its customer open and not blocked, and
its late insert follows the yes. The program closes or blocks the customer as the guide says: it locks first, and then looks for orders."""

import threading
import time

import _lab
from processes import later, until

CONFIG = """
[services]
shop = { driver = "postgres", url = "${SHOP}" }

[records]
customers = { service = "shop", table = "customers", key_columns = ["name"], columns = ["open", "visits"] }
blocks = { service = "shop", table = "blocks", key_columns = ["name"], columns = ["why"] }
stock = { service = "shop", table = "stock", key_columns = ["sku"], columns = ["qty"], held.qty = "held" }

[tools]
customer = { records = "customers", op = "get", key = "ann" }
block = { records = "blocks", op = "get", key = "ann" }
set_customer = { records = "customers", op = "put", key = "ann", value = "row", schema.properties.row.type = "object" }
reserve = { records = "stock", op = "add", key = "pallet", field = "qty", amount = 1, negate = true, min = 0 }

[tools.note_visit]
service = "shop"
own_rows = true
resources = ["visits/{order}"]
request = { sql = "INSERT INTO visits SELECT $1 FROM customers WHERE name = 'ann' LOCK", params = ["{order}"] }
schema.properties.order.type = "string"
"""


def story(lab, steps, change, lock=""):
    shop = _lab.Server(lab, "a").database(
        "shop",
        """
        CREATE TABLE customers (name text PRIMARY KEY, open bool NOT NULL, visits int NOT NULL); INSERT INTO customers VALUES ('ann', true, 0);
        CREATE TABLE blocks (name text PRIMARY KEY, why text NOT NULL); CREATE TABLE visits (request text);
        CREATE TABLE stock (sku text PRIMARY KEY, qty bigint NOT NULL CHECK (qty >= 0)); INSERT INTO stock VALUES ('pallet', 10);""",
    )
    lab.start(CONFIG.replace("LOCK", lock))
    answered, saw = threading.Event(), []
    lab.stubs.answer = lambda order: answered.wait(30) and 200
    lab.submit("order", *steps, ("reserve", {}), ("book", {"order": "order"}))
    assert until(lambda: lab.stubs.asked, 30), lab.cli("why", "order")

    def program():
        with shop.connect() as session, session.transaction():
            session.execute(change)
            saw.append(session.execute("SELECT qty FROM stock FOR SHARE").fetchone()[0])

    other = later(program)
    time.sleep(0.5)
    answered.set()
    assert lab.ended("order", 20) == "COMMITTED"
    other.join(10)
    return (
        saw == [9],
        "the program comes after the order, and sees 9 pallets",
        f"it saw {saw}, and the order has committed",
    )
