"""A backup is taken while a promise is being prepared. After a restore, it is listed with a key that its call never had.

The runbook says to look for the call by the listed key. The carrier has never seen that, so the operator runs the id again.
The order's statement takes a second here, so that the backup falls within it.
--control: the backup is taken a moment later, while the call is out.
"""

import threading

from _lab import Cluster, Postgres, Stub, later, main, say, until
from _shop import SCHEMA, config
from launch import CONTROL

PLACE = '''place = { service = "shop", resources = ["placed/{id}"], own_rows = true, request = { params = ["{id}"], sql = """
  INSERT INTO placed (request) SELECT $1 FROM pg_sleep(1)""" } }
'''


def story():
    pg, stub = Postgres(), Stub()
    pg.create("shop", SCHEMA % "" + "CREATE TABLE placed (id serial PRIMARY KEY, request text);")
    pg.install(cfg := config(pg, stub, more=PLACE))
    c = Cluster(cfg)
    answer = threading.Event()
    stub.rule = lambda path, body: answer.wait(9) and None

    def ship():
        return c.commit("o1", ("place", dict(id="o1")), ("book", dict(order="o1")))

    first = later(ship)
    if CONTROL:
        until("the carrier is called", lambda: stub.requests)
    else:
        until(
            "the statement runs", lambda: pg.sql("shop", "SELECT 1 FROM pg_stat_activity WHERE wait_event = 'PgSleep'")
        )
    backup = c.backup()
    answer.set()
    assert first()

    c.restore(backup)
    (e,) = until("it is listed", c.parked)
    say("parked:", e["reason"])
    say("listed key:", e.get("key"), "sent:", list(stub.keys))
    never_made = e.get("key") and e["key"] not in stub.keys
    c.resolve(e, "give-up" if never_made else "done")
    c.open()
    if never_made:
        ship()
    bookings, rows = len(stub.at("/book")), int(pg.sql("shop", "SELECT count(*) FROM placed"))
    return (
        not never_made,
        "the key that was sent, or none, and 1 booking",
        f"a key that the carrier has {'never ' if never_made else ''}seen, {bookings} bookings and {rows} orders",
    )


main(story)
