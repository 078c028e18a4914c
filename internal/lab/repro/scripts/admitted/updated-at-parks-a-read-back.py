"""One workflow inserts an order, reads it back, and books a carrier that takes
2 s. The table has `created DEFAULT now()`, and the usual trigger that sets
`updated_at`. The second pass puts `created` back with an UPDATE, which fires
that trigger. The booking stands, and the order and the mail are parked.
--control: the table has no such trigger."""

import time

import _lab
import _shop

SCHEMA = (
    "CREATE TABLE orders (id text PRIMARY KEY, sku text, created timestamptz(0) DEFAULT now(), updated_at timestamptz)"
)
TRIGGER = """CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN NEW.updated_at := now(); RETURN NEW; END$$;
CREATE TRIGGER touch BEFORE UPDATE ON orders FOR EACH ROW EXECUTE FUNCTION touch()"""
CONFIG = """
[records]
orders = { service = "a", table = "orders", key_columns = ["id"], columns = ["sku", "created", "updated_at"], own_keys = true, never_refuses = true }
""" + _shop.record_tools("orders")


def story(lab):
    db, web = _lab.Postgres(lab, SCHEMA), _shop.Services()
    if not lab.control:
        db.sql(TRIGGER)
    lab.configure(CONFIG + web.config, a=db)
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
