"""One workflow, alone, inserts a row in each of two databases and books a
carrier that decides. Both tables have a trigger that calls
pg_notify. The manual says that such a workflow "fails with nothing applied".
Instead the carrier is booked, and the rest is parked.
--control: only one of the tables notifies."""

import _shop
import database_lab

TABLE = "CREATE TABLE entries (id text PRIMARY KEY, n bigint);"
TRIGGER = """CREATE FUNCTION tell() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN PERFORM pg_notify('changes', NEW.id); RETURN NEW; END$$;
CREATE TRIGGER tell AFTER INSERT ON entries FOR EACH ROW EXECUTE FUNCTION tell();"""
CONFIG = """
[services.b]
driver = "postgres"
url = "${PG_B}"

[records]
orders = { service = "a", table = "entries", key_columns = ["id"], columns = ["n"], own_keys = true, never_refuses = true }
ledger = { service = "b", table = "entries", key_columns = ["id"], columns = ["n"], own_keys = true, never_refuses = true }
""" + _shop.record_tools("orders", "ledger")


def story(lab, control):
    b = database_lab.Postgres(lab, "b", TABLE + TRIGGER)
    a, client = _shop.start(lab, TABLE + ("" if control else TRIGGER), CONFIG)

    def ship(tx):
        tx.call("put_orders", {"key": "o1", "value": {"n": 1}})
        tx.call("put_ledger", {"key": "o1", "value": {"n": 100}})
        tx.call("book", {"key": "o1"})
        tx.call("mail", {"key": "o1"})

    shipment = database_lab.Later(lambda: client.run(ship, id="ship"))

    def parked():
        return [p["reason"] for ps in lab.ask("ListParked").values() if isinstance(ps, list) for p in ps]

    database_lab.until(lambda: parked() or _shop.made(lab, "mail") or shipment.error, 45)
    print("the caller's error:", shipment.error)
    counts = [
        len(_shop.made(lab, "pay")),
        *(len(db.sql("SELECT id FROM entries")) for db in (a, b)),
        len(_shop.made(lab, "mail")),
    ]
    return (
        len(set(counts)) == 1 and not parked(),
        "a booking, an order, an entry and a mail, or none of them",
        f"[bookings, orders, entries, mails] = {counts}, parked {parked()}",
    )


database_lab.main(story)
