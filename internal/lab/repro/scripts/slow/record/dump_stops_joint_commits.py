"""A dump, or any long report, holds a snapshot of a busy inventory that is 25 ms away. Receipts, which use only the inventory, go on committing.
An order, which uses the ledger too, must commit as well (B8, "No workflow starves"). No database is sick. --control takes no snapshot."""

import os
import time

from _lab import main
from processes import later, until

SCHEMA = "CREATE TABLE {0} (k text PRIMARY KEY, n bigint NOT NULL); INSERT INTO {0} SELECT i, 0 FROM generate_series(0, 99) i"
CONFIG = """
services.inventory = { driver = "postgres", url = "${INVENTORY}" }
services.ledger = { driver = "postgres", url = "${LEDGER}" }

[records]
stock = { service = "inventory", table = "stock", key_columns = ["k"], columns = ["n"] }
accounts = { service = "ledger", table = "accounts", key_columns = ["k"], columns = ["n"] }

[tools]
move = { records = "stock", op = "add", key = "{k}", field = "n", amount = 1 }
charge = { records = "accounts", op = "add", key = "{k}", field = "n", amount = 1 }
"""


def story(lab, control):
    inventory, _ = lab.start(
        {"inventory": SCHEMA.format("stock"), "ledger": SCHEMA.format("accounts")},
        CONFIG,
        gateways=1,
        far=["inventory"],
    )
    lab.worker()
    lab.links["inventory"].delay = float(os.environ.get("DELAY", 0.025))
    receipts, orders = [], {}

    def receive(n):
        receipts.append(lab.app.run(lambda tx: tx.call("move", {"k": str(n % 90)}), id=f"receipt/{n}"))

    def arrive():  # about 80 a second
        for n in range(10**6):
            later(receive, n)
            time.sleep(0.012)

    def order(id):
        began = time.time()
        lab.app.run(lambda tx: [tx.call("move", {"k": "99"}), tx.call("charge", {"k": "99"})], id=id)
        orders[id] = round(time.time() - began, 1)

    later(arrive)
    order("before")
    dump = inventory.connect()
    if not control:
        dump.execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT count(*) FROM stock")  # as pg_dump begins
    inventory.sql(
        "DO $$ BEGIN FOR i IN 1..2500 LOOP PERFORM pg_current_xact_id(); COMMIT; END LOOP; END $$"
    )  # the shop's other transactions
    time.sleep(3)
    had = len(receipts)
    later(lambda: [order(f"order/{n}") for n in range(20)])
    right = until(lambda: "order/19" in orders, 40)
    done, meanwhile = len(orders) - 1, len(receipts) - had
    said = "" if right else lab.cli("why", f"order/{done}")[1]
    dump.close()
    until(lambda: "order/19" in orders, 20)
    return (
        bool(right),
        "20 orders, one after another, commit within 40 s",
        f"{done} did, beside {meanwhile} receipts. With the snapshot ended then, their seconds were {list(orders.values())[1:]}. {said}",
    )


main(story, 150)
