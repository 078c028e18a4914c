"""A workflow marks a load as booked, and books a carrier that decides. The
load's driver is a foreign key with ON DELETE SET NULL,
outside `columns`. No pin keeps that driver, so another program deletes it
during the call. The table's check then refuses the promised put.
--control: `driver` is among the columns, so it is pinned, and the delete is refused."""

import _shop
import database_lab

SCHEMA = """CREATE TABLE drivers (id text PRIMARY KEY); INSERT INTO drivers VALUES ('dora');
CREATE TABLE loads (id text PRIMARY KEY, state text NOT NULL, driver text REFERENCES drivers ON DELETE SET NULL,
  CHECK (state <> 'booked' OR driver IS NOT NULL));
INSERT INTO loads VALUES ('1', 'open', 'dora');"""
CONFIG = """
[records]
loads = { service = "a", table = "loads", key_columns = ["id"], columns = [COLUMNS], sole_writer = true }
""" + _shop.record_tools("loads")


def story(lab, control):
    client, db = _shop.start(lab, CONFIG.replace("COLUMNS", '"state", "driver"' if control else '"state"'), a=SCHEMA)

    def book(tx):
        tx.call("put_loads", {"key": "1", "value": tx.call("get_loads", {"key": "1"}) | {"state": "booked"}})
        tx.call("book", {"key": "1"})
        tx.call("mail", {"key": "1"})

    lab.stub("/set", stuck=["book"])
    booking = database_lab.Later(_shop.attempt, client, "load-1", book, 10)
    assert database_lab.until(lambda: "book" in lab.stub("/state")["arrivals"], 10, 0.02)
    other = database_lab.Later(db.tries, "DELETE FROM drivers RETURNING id")
    db.await_end_or_lock(other)
    lab.stub("/set", stuck=[])
    booking.get(20)
    deleted = bool(other.get(20))
    assert not other.is_alive()
    rows, booked, parked = (
        db.sql("TABLE loads"),
        _shop.made(lab, "book"),
        [p["reason"][:160] for p in _shop.parked(lab)],
    )
    return (
        not parked and (rows[0][1] == "booked") == bool(booked),
        "the delete refused, and the booking with its row",
        f"deleted: {deleted}, bookings {booked}, rows {rows}, parked {parked}",
    )


database_lab.main(story)
