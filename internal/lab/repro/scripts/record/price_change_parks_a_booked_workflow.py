"""A workflow inserts an order, whose trigger fills in the list price, reads the
order back, and books a carrier that decides.
During the call another Sluice workflow changes the list price. Every
declaration is true, no other program runs, and nothing fails.
The booking stands, while the order and the mail are parked.
--control: the price changes after the call."""

import _shop
import database_lab

SCHEMA = """CREATE TABLE prices (sku text PRIMARY KEY, cents bigint NOT NULL); INSERT INTO prices VALUES ('pallet', 100);
CREATE TABLE orders (id text PRIMARY KEY, sku text NOT NULL, cents bigint);
CREATE FUNCTION price() RETURNS trigger LANGUAGE plpgsql AS
  $$BEGIN NEW.cents := (SELECT cents FROM prices WHERE sku = NEW.sku); RETURN NEW; END$$;
CREATE TRIGGER price BEFORE INSERT ON orders FOR EACH ROW EXECUTE FUNCTION price();"""
CONFIG = """
[records]
prices = { service = "a", table = "prices", key_columns = ["sku"], columns = ["cents"], sole_writer = true }
orders = { service = "a", table = "orders", key_columns = ["id"], columns = ["sku", "cents"], sole_writer = true, never_refuses = true }
""" + _shop.record_tools("prices", "orders")


def story(lab, control):
    db, client = _shop.start(lab, SCHEMA, CONFIG)

    def ship(tx):
        tx.call("put_orders", {"key": "o1", "value": {"sku": "pallet"}})
        cents = tx.call("get_orders", {"key": "o1"}).get("cents")
        tx.call("book", {"key": "o1"})
        tx.call("mail", {"key": f"o1 costs {cents}"})
        return cents

    def reprice():
        return client.run(
            lambda tx: tx.call("put_prices", {"key": "pallet", "value": {"cents": 120}}) and None, id="reprice"
        )

    lab.stub("/set", stuck=["pay"])
    shipment = database_lab.Later(lambda: client.run(ship, id="ship"))
    assert database_lab.until(lambda: _shop.arrived(lab, "pay"), 30), shipment.error
    if not control:
        database_lab.Later(reprice).get(4)  # it may wait for the call, or commit
    lab.stub("/set", stuck=[])

    def parked():
        return [p["reason"] for ps in lab.ask("ListParked").values() if isinstance(ps, list) for p in ps]

    database_lab.until(lambda: parked() or _shop.made(lab, "mail"), 30)
    if control:
        reprice()
    bookings, orders, mails = _shop.made(lab, "pay"), db.sql("SELECT id, cents FROM orders"), _shop.made(lab, "mail")
    return (
        (bookings, orders, mails, parked()) == (["o1"], [("o1", 100)], ["o1 costs 100"], []),
        "the booking, its order at 100 and its mail, with nothing parked",
        f"bookings {bookings}, orders {orders}, mails {mails}, parked {parked()}",
    )


database_lab.main(story)
