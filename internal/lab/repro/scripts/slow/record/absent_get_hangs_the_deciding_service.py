"""A workflow finds that its order has no shipment, takes stock, and books. The carrier is the shop's own shipping service, which inserts that
shipment in the same database before it answers. At 0.5.0 that committed. --control leaves the get out."""

import time

from _lab import SERVICES, main

SCHEMA = """CREATE TABLE stock (sku text PRIMARY KEY, qty bigint NOT NULL); INSERT INTO stock VALUES ('pallet', 5);
    CREATE TABLE shipments (id text PRIMARY KEY, state text)"""
CONFIG = (
    """
services.shop = { driver = "postgres", url = "${SHOP}" }
records.stock = { service = "shop", table = "stock", key_columns = ["sku"], columns = ["qty"] }
records.shipments = { service = "shop", table = "shipments", key_columns = ["id"], columns = ["state"] }
tools.shipment = { records = "shipments", op = "get", key = "{id}" }
tools.take = { records = "stock", op = "add", key = "{sku}", field = "qty", amount = 1, negate = true, min = 0 }
"""
    + SERVICES
)


def story(lab, control):
    (shop,) = lab.start({"shop": SCHEMA}, CONFIG, gateways=1)
    lab.worker()

    class Shipping:
        def __contains__(self, order):
            shop.sql(f"INSERT INTO shipments VALUES ('{order}', 'booked') ON CONFLICT DO NOTHING")
            return False

    lab.stubs.slow, began = Shipping(), time.time()
    look = [] if control else [("shipment", {"id": "o1"})]
    lab.submit("o1", *look, ("take", {"sku": "pallet"}), ("book", {"order": "o1"}))
    state = lab.ends("o1", 45)
    return (
        state == "COMMITTED",
        "the order to commit",
        f"{state} after {time.time() - began:.0f} s. {lab.cli('why', 'o1')[1]}",
    )


main(story, 110)
