"""The stock table has a trigger that skips updates which leave the quantity as
it is. It never refuses anything. Sluice's update of
`held` is skipped unnoticed, so two workflows are each promised 8 of 10, and both book the carrier. One is then parked.
--control: the trigger skips nothing."""

import _shop
import database_lab

SCHEMA = """CREATE TABLE stock (sku text PRIMARY KEY, qty bigint NOT NULL); INSERT INTO stock VALUES ('crate', 10);
CREATE FUNCTION skip_idle() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN IF NEW.qty = OLD.qty THEN RETURN %s; END IF; RETURN NEW; END$$;
CREATE TRIGGER skip_idle BEFORE UPDATE ON stock FOR EACH ROW EXECUTE FUNCTION skip_idle();"""
CONFIG = """
[records]
stock = { service = "a", table = "stock", key_columns = ["sku"], columns = ["qty"], held.qty = "held", never_refuses = true }

[tools.take]
records = "stock"
op = "add"
key = "{key}"
field = "qty"
amount = "n"
negate = true
min = 0
"""


def story(lab, control):
    db, client = _shop.start(lab, SCHEMA % ("NEW" if control else "NULL"), CONFIG)
    lab.stub("/set", slow={"pay": 3})

    def ship(tx):
        tx.call("take", {"key": "crate", "n": 8})
        tx.call("book", {"key": tx.id})

    runs = [database_lab.Later(lambda id: client.run(ship, id=id), id) for id in ("one", "two")]

    def parked():
        return [p["reason"] for p in lab.ask("ListParked")["parked"]]

    assert database_lab.until(lambda: parked() or not any(run.is_alive() for run in runs), 60)
    bookings, left = _shop.made(lab, "pay"), db.sql("SELECT qty FROM stock")[0][0]
    return (
        left == 10 - 8 * len(bookings) and not parked(),
        "8 crates are taken for each booking",
        f"bookings {bookings}, {left} of 10 left, parked {parked()}",
    )


database_lab.main(story)
