"""One workflow inserts an order, reads it back, and books a carrier that takes
2 s. The table has `created DEFAULT now()`, and Sluice's role may update every
column but that. The second pass puts `created` back with an UPDATE that no
rehearsal has tried. The booking stands, and the order and the mail are parked.
--control: the role may update `created` too."""

import time

import _lab
import _shop

SCHEMA = """CREATE ROLE sluice LOGIN; GRANT ALL ON SCHEMA public TO sluice;
CREATE TABLE orders (id text PRIMARY KEY, sku text, created timestamptz(0) DEFAULT now());
GRANT SELECT, INSERT, DELETE, UPDATE (id, sku) ON orders TO sluice"""
CONFIG = """
[records]
orders = { service = "a", table = "orders", key_columns = ["id"], columns = ["sku", "created"], own_keys = true }
""" + _shop.record_tools("orders")


def story(lab):
    db, web = _lab.Postgres(lab, SCHEMA), _shop.Services()
    if lab.control:
        db.sql("GRANT UPDATE ON orders TO sluice")
    lab.configure(CONFIG + web.config + _lab.database("a", db).replace("postgres@", "sluice@"), "UPDATE", a=db)
    gateway = _lab.Cluster(lab).gateway()

    def ship(tx):
        tx.call("put_orders", {"key": "o1", "value": {"sku": "pallet"}})
        tx.call("get_orders", {"key": "o1"})
        tx.call("book", {"key": "o1"})
        tx.call("mail", {"key": "o1"})

    web.slow = True
    shipment = _lab.Later(_lab.attempt, gateway.client(), "ship", ship, 60)
    assert _lab.until(lambda: shipment.value or web.made("book"), 30), shipment.error
    time.sleep(2)
    web.slow = False
    _lab.until(lambda: not web.made("book") or web.made("mail") or gateway.parked(), 40)
    counts = [len(web.made("book")), db.one("SELECT count(*) FROM orders"), len(web.made("mail"))]
    parked = _shop.brief(gateway.parked())
    return (
        len(set(counts)) == 1 and not parked,
        "a booking, an order and a mail, or none of them",
        f"[bookings, orders, mails] = {counts}, parked {parked}, the workflow: {shipment.value}",
    )


_lab.main(story)
