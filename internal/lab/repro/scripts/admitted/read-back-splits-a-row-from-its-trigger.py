"""A workflow inserts an order, reads it back and books. One trigger fills in the
list price, and another copies it to an invoice. During the call another program
raises the list price. The second pass inserts at the new price, and then puts
the old one back in the order alone. It commits an order of 100 that is invoiced
at 120, which no serial order gives.
--control: the price changes after the workflow."""

import _lab
import _shop

SCHEMA = """CREATE TABLE prices (sku text PRIMARY KEY, cents bigint NOT NULL); INSERT INTO prices VALUES ('pallet', 100);
CREATE TABLE orders (id text PRIMARY KEY, sku text NOT NULL, cents bigint);
CREATE TABLE invoices (id text, cents bigint);
CREATE FUNCTION price() RETURNS trigger LANGUAGE plpgsql AS
  $$BEGIN NEW.cents := (SELECT cents FROM prices WHERE sku = NEW.sku); RETURN NEW; END$$;
CREATE TRIGGER price BEFORE INSERT ON orders FOR EACH ROW EXECUTE FUNCTION price();
CREATE FUNCTION invoice() RETURNS trigger LANGUAGE plpgsql AS
  $$BEGIN INSERT INTO invoices VALUES (NEW.id, NEW.cents); RETURN NULL; END$$;
CREATE TRIGGER invoice AFTER INSERT ON orders FOR EACH ROW EXECUTE FUNCTION invoice()"""
CONFIG = """
[records]
orders = { service = "a", table = "orders", key_columns = ["id"], columns = ["sku", "cents"], own_keys = true, never_refuses = true }
""" + _shop.record_tools("orders")


def story(lab):
    db, web = _lab.Postgres(lab, SCHEMA), _shop.Services()
    lab.configure(CONFIG + web.config, a=db)
    gateway = _lab.Cluster(lab).gateway()

    def ship(tx):
        tx.call("put_orders", {"key": "o1", "value": {"sku": "pallet"}})
        cents = tx.call("get_orders", {"key": "o1"}).get("cents")
        tx.call("book", {"key": "o1"})
        tx.call("mail", {"key": cents})

    web.slow = not lab.control
    shipment = _lab.Later(_lab.attempt, gateway.client(), "ship", ship, 60)
    assert _lab.until(lambda: shipment.value or web.slow and web.made("book"), 30), shipment.error
    _lab.Later(db.tries, "UPDATE prices SET cents = 120").get(5)  # it may be refused, or wait
    web.slow = False
    _lab.until(lambda: not web.made("book") or web.made("mail") or gateway.parked(), 40)
    orders, invoices = ([row[0] for row in db.sql(f"SELECT cents FROM {table}")] for table in ("orders", "invoices"))
    return (
        orders == invoices == web.made("mail") and len(orders) == len(web.made("book")),
        "one price in the order, its invoice and its mail",
        f"orders {orders}, invoices {invoices}, mails {web.made('mail')}, parked {_shop.brief(gateway.parked())}, "
        f"the workflow: {shipment.get(2)}",
    )


_lab.main(story)
