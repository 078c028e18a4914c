"""There are 10 in stock. A workflow holds 8 while a carrier decides, and the
carrier will say no. Another workflow inserts a pick of 5,
whose trigger takes them from the stock. It is refused for good by the CHECK
that Sluice had added, though the stock was always 10.
--control: the second workflow takes its 5 with a record tool, and so waits."""

import _shop
import database_lab

SCHEMA = """CREATE TABLE stock (sku text PRIMARY KEY, qty bigint NOT NULL CHECK (qty >= 0)); INSERT INTO stock VALUES ('crate', 10);
CREATE TABLE picks (id text PRIMARY KEY, n bigint NOT NULL);
CREATE FUNCTION pick() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN UPDATE stock SET qty = qty - NEW.n; RETURN NEW; END$$;
CREATE TRIGGER pick AFTER INSERT ON picks FOR EACH ROW EXECUTE FUNCTION pick();"""
CONFIG = """
[records]
stock = { service = "a", table = "stock", key_columns = ["sku"], columns = ["qty"], held.qty = "held" }
picks = { service = "a", table = "picks", key_columns = ["id"], columns = ["n"] }

[tools.take]
records = "stock"
op = "add"
key = "{key}"
field = "qty"
amount = "n"
negate = true
min = 0
""" + _shop.record_tools("picks")


def story(lab, control):
    db, client = _shop.start(lab, SCHEMA, CONFIG)

    def ship(tx):
        tx.call("take", {"key": "crate", "n": 8})
        tx.call("book", {"key": "o1", "n": 7})  # the stub refuses a 7

    def pick(tx):
        tx.call("take", {"key": "crate", "n": 5}) if control else tx.call("put_picks", {"key": "p1", "value": {"n": 5}})

    lab.stub("/set", stuck=["pay"])
    shipment = database_lab.Later(lambda: client.run(ship, id="ship"))
    assert database_lab.until(lambda: _shop.arrived(lab, "pay"), 30), shipment.error
    picking = database_lab.Later(lambda: client.run(pick, id="pick"))
    picking.get(3)
    lab.stub("/set", stuck=[])
    shipment.get(30), picking.get(30)
    assert "422" in str(shipment.error) and not picking.is_alive(), shipment.error
    left = db.sql("SELECT qty FROM stock")[0][0]
    return (
        left == 5 and not picking.error,
        "the pick commits, and 5 are left",
        f"{left} are left, and the pick's error is {picking.error!r}",
    )


database_lab.main(story)
