"""Orders have the audit trigger of PostgreSQL's manual, which copies NEW.*. During
a booking, a migration adds a nullable column to the orders, and then one to their
audit table. The guard lets both through. The carrier answers between the two, so
the booking stands, and the order and the mail are parked.
--control: the migration comes after the workflow."""

import _lab
import _shop

SCHEMA = """CREATE TABLE orders (id text PRIMARY KEY, sku text); CREATE TABLE orders_audit (op text, LIKE orders);
CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS
  $$BEGIN INSERT INTO orders_audit SELECT tg_op, NEW.*; RETURN NULL; END$$;
CREATE TRIGGER audit AFTER INSERT ON orders FOR EACH ROW EXECUTE FUNCTION audit()"""
CONFIG = """
[records]
orders = { service = "a", table = "orders", key_columns = ["id"], columns = ["sku"], own_keys = true, never_refuses = true }
""" + _shop.record_tools("orders")


def story(lab):
    db, web = _lab.Postgres(lab, SCHEMA), _shop.Services()
    lab.configure(CONFIG + web.config, a=db)
    gateway = _lab.Cluster(lab).gateway()

    def ship(tx):
        tx.call("put_orders", {"key": "o1", "value": {"sku": "pallet"}})
        tx.call("book", {"key": "o1"})
        tx.call("mail", {"key": "o1"})

    web.slow = not lab.control
    shipment = _lab.Later(_lab.attempt, gateway.client(), "ship", ship, 60)
    assert _lab.until(lambda: web.made("mail" if lab.control else "book"), 30), shipment.value
    first = _lab.Later(db.tries, "ALTER TABLE orders ADD note text")
    first.get(5)  # it may be refused, or wait
    web.slow = False
    _lab.until(lambda: web.made("mail") or gateway.parked(), 20)
    if first.get(5) == "done":
        db.tries("ALTER TABLE orders_audit ADD note text")
    _lab.until(lambda: web.made("mail"), 5)
    got = web.made("book"), db.one("SELECT count(*) FROM orders"), web.made("mail"), _shop.brief(gateway.parked())
    return (
        got == (["o1"], 1, ["o1"], []),
        "the booking with its order and its mail, and nothing parked",
        "bookings {}, {} orders, mails {}, parked {}".format(*got) + f", the migration was {first.value}",
    )


_lab.main(story)
