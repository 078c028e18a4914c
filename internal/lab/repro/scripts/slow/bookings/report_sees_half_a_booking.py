"""Each booking inserts an order (early) and takes one pallet (late), both in the inventory. So orders and pallets taken are always equal.
A report's snapshot reads a row of the ledger, and then that difference in one SQL statement. Under steady bookings it is sometimes not 0.
No fault is made. --control: the snapshot leaves the ledger out, so it is one REPEATABLE READ transaction."""

import collections
import random
import threading
import time

import _lab
from processes import later, until

SECONDS, RATE = 60, 40
CONFIG = """
[services]
inventory = { driver = "postgres", url = "${INVENTORY}" }
ledger = { driver = "postgres", url = "${LEDGER}" }

[records]
stock = { service = "inventory", table = "stock", key_columns = ["sku"], columns = ["qty"], held.qty = "held" }
orders = { service = "inventory", table = "orders", key_columns = ["request"], columns = ["sku"] }
accounts = { service = "ledger", table = "accounts", key_columns = ["name"], columns = ["cents"] }

[tools]
reserve = { records = "stock", op = "add", key = "{sku}", field = "qty", amount = 1, negate = true, min = 0, schema.properties.sku.type = "string" }
place_order = { records = "orders", op = "put", key = "{order}", value = "row", schema.properties = { order.type = "string", row.type = "object" } }
account = { records = "accounts", op = "get", key = "{name}", schema.properties.name.type = "string" }

[tools.orders_without_stock]
service = "inventory"
tier = "read"
isolation = "snapshot"
resources = ["orders", "stock"]
request.sql = "SELECT (SELECT count(*) FROM orders) - (SELECT 1000000 - qty FROM stock) AS n"
"""


def story(lab, control):
    server = _lab.Server(lab, "a", prepared=200)
    inventory = server.database(
        "inventory",
        """
        CREATE TABLE stock (sku text PRIMARY KEY, qty bigint NOT NULL CHECK (qty >= 0)); INSERT INTO stock VALUES ('pallet', 1000000);
        CREATE TABLE orders (request text PRIMARY KEY, sku text NOT NULL);""",
    )
    server.database(
        "ledger",
        "CREATE TABLE accounts (name text PRIMARY KEY, cents bigint NOT NULL); INSERT INTO accounts VALUES ('ann', 100);",
    )
    lab.start(CONFIG)
    lab.stubs.answer = lambda order: time.sleep(random.uniform(0.05, 0.3)) or 200
    over, results = threading.Event(), collections.Counter()

    def figures(tx):
        if not control:
            tx.call("account", {"name": "ann"})
        return tx.call("orders_without_stock", {})["rows"][0]["n"]

    def reports():
        while not over.is_set():
            try:
                results[lab.app.run(lambda tx: tx.snapshot(figures)).value] += 1
            except Exception as error:
                print("a report failed:", str(error)[:200])

    threads = [later(reports) for _ in range(3)]
    began, count = time.time(), 0
    while time.time() - began < SECONDS and not set(results) - {0}:
        id = {"order": f"o{(count := count + 1)}"}
        later(
            lab.submit,
            id["order"],
            ("place_order", id | {"row": {"sku": "pallet"}}),
            ("reserve", {"sku": "pallet"}),
            ("book", id),
        )
        time.sleep(random.expovariate(RATE))
    over.set()
    [thread.join(30) for thread in threads]
    assert (
        until(lambda: inventory.one("SELECT 1000000 - qty FROM stock") == count, 30)
        and inventory.one("SELECT count(*) FROM orders") == count
    )
    assert results[0] > 0
    return (
        set(results) == {0},
        "every report says 0",
        f"beside {count} bookings in {time.time() - began:.0f} s, the reports said {dict(results)}",
    )


_lab.main(story, 150)
