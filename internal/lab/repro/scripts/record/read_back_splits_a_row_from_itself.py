"""A trigger fills in an order's price, and its total, which is outside `columns`. A
workflow inserts an order of 2, reads it back and books, while another program
raises the list price. The order commits with a price of 100 and a total of 240.
--control: the price stays."""

import _shop
import database_lab

SCHEMA = """CREATE TABLE prices (sku text PRIMARY KEY, cents bigint NOT NULL); INSERT INTO prices VALUES ('pallet', 100);
CREATE TABLE orders (id text PRIMARY KEY, sku text NOT NULL, qty int NOT NULL, cents bigint, total bigint);
CREATE FUNCTION price() RETURNS trigger LANGUAGE plpgsql AS
  $$BEGIN NEW.cents := (SELECT cents FROM prices WHERE sku = NEW.sku); NEW.total := NEW.cents * NEW.qty; RETURN NEW; END$$;
CREATE TRIGGER price BEFORE INSERT ON orders FOR EACH ROW EXECUTE FUNCTION price();"""
CONFIG = """
[records]
orders = { service = "a", table = "orders", key_columns = ["id"], columns = ["sku", "qty", "cents"], own_keys = true, never_refuses = true }
""" + _shop.record_tools("orders")


def story(lab, control):
    db, client = _shop.start(lab, SCHEMA, CONFIG)

    def ship(tx):
        tx.call("put_orders", {"key": "o1", "value": {"sku": "pallet", "qty": 2}})
        cents = tx.call("get_orders", {"key": "o1"}).get("cents")
        tx.call("book", {"key": "o1"})
        tx.call("mail", {"key": f"each costs {cents}"})

    lab.stub("/set", stuck=["pay"])
    shipment = database_lab.Later(lambda: client.run(ship, id="ship"))
    database_lab.until(lambda: _shop.arrived(lab, "pay") or shipment.error, 30)
    if not _shop.arrived(lab, "pay"):
        return bool(shipment.error), "a refusal before the call", shipment.error
    if not control:
        db.tries("UPDATE prices SET cents = 120")
    lab.stub("/set", stuck=[])
    shipment.get(30)
    orders = db.sql("SELECT qty, cents, total FROM orders")
    return orders == [(2, 100, 200)], "2 at 100, with a total of 200", orders


database_lab.main(story)
