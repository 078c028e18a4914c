"""One trigger fills in an order's price from the list, and another its total, which is outside `columns`. A workflow puts
an order of 2, reads it back and books, while the list price goes from 100 to 120. The order has the price 100 and the total 240.
--control: the list price stays."""

import _lab
import _shop

SCHEMA = """CREATE TABLE orders (id text PRIMARY KEY, n int, cents int, total int); CREATE TABLE prices AS SELECT 100 AS p;
CREATE FUNCTION price() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN NEW.cents := (SELECT p FROM prices); RETURN NEW; END$$;
CREATE FUNCTION total() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN NEW.total := NEW.n * (SELECT p FROM prices); RETURN NEW; END$$;
CREATE TRIGGER price BEFORE INSERT ON orders FOR EACH ROW EXECUTE FUNCTION price();
CREATE TRIGGER total BEFORE INSERT ON orders FOR EACH ROW EXECUTE FUNCTION total()"""
CONFIG = """
[records]
orders = { service = "a", table = "orders", key_columns = ["id"], columns = ["n", "cents"], own_keys = true, never_refuses = true }
""" + _shop.record_tools("orders")


def story(lab):
    db, web = _lab.Postgres(lab, SCHEMA), _shop.Services()
    lab.configure(CONFIG + web.config, a=db)

    def ship(tx):
        tx.call("put_orders", {"key": "o1", "value": {"n": 2}})
        tx.call("book", {"key": "o1", "cents": tx.call("get_orders", {"key": "o1"}).get("cents")})

    web.slow = True
    shipment = _lab.Later(_lab.attempt, _lab.Cluster(lab).gateway().client(), "o1", ship)
    assert _lab.until(lambda: shipment.value or web.made("book"), 30), shipment.error
    if not lab.control:
        _lab.Later(db.tries, "UPDATE prices SET p = 120").get(5)  # it may be refused, or wait
    web.slow = False
    ended, rows = shipment.get(30), db.sql("SELECT cents, total FROM orders")
    return (
        rows == [(100, 200)] * len(web.made("book")),
        "a booking with the price 100 and the total 200, or neither",
        f"{ended}, bookings {web.made('book')}, orders {rows}",
    )


_lab.main(story)
