"""A dump is taken under 0.4.0 while a booking is open, and is restored after the upgrade. The replay and the guard's SQL wait for each other.

The replay asks for the new guard. That SQL waits for the dump's open promise, which only the replay ends. The database stays barred.
--control: no booking is open at the dump.
"""

import threading
import time

from _lab import Cluster, Postgres, Stub, later, main, old_release, say, until
from _shop import SCHEMA, books, config, order
from launch import CONTROL
from launch import SLUICE as NEW


def story():
    old, last = old_release("0.4.0"), old_release("0.5.0")
    pg, stub = Postgres(), Stub()
    pg.create("shop", SCHEMA % "")
    cfg = config(pg, stub, accounts='held.cents = "held"').replace(
        'driver = "postgres",', 'driver = "postgres", retry_timeout = "8s",'
    )
    pg.install(cfg, old)
    c = Cluster(cfg, old)

    def ship(id):
        return c.commit(id, *[call for call in order(id) if call[0] != "add_order"])

    ship("o0")
    answer = threading.Event()
    stub.rule = lambda path, body: answer.wait(9) and None if body["order"] == "o1" else None
    dump = pg.dump("shop") if CONTROL else None
    first = later(ship, "o1")
    until("the carrier is called", lambda: any(body["order"] == "o1" for *_, body in stub.requests))
    dump = dump or pg.dump("shop")
    ship("o2")
    answer.set()
    assert first()

    for n in c.nodes:  # the changelog's steps
        n.restart(last)
    pg.install(cfg, last)
    say(c.cli("upgrade", "finish", binary=last).text)
    time.sleep(30)
    for n in c.nodes:
        n.restart(NEW)
    pg.install(cfg)
    say(c.cli("upgrade", "finish").text, confirmed := books(pg))

    pg.load("shop", dump)
    until("the loss is named", c.parked)
    say(c.cli("replay", "shop", check=False).text)
    pg.sql(
        "postgres", "ALTER DATABASE shop SET statement_timeout = '20s'"
    )  # for the next session alone, so that it ends
    try:
        pg.install(cfg)
        guard = "was installed"
    except RuntimeError as error:
        assert "statement timeout" in str(error), error
        guard = "still waited after 20 s"
    pg.sql("postgres", "ALTER DATABASE shop RESET statement_timeout")
    say("the guard's SQL", guard)
    say(c.cli("replay", "shop", check=False).text)
    final = books(pg)
    return (
        final == confirmed and not c.parked(),
        f"{confirmed}",
        f"{final} with {len(c.parked())} parked; the guard's SQL {guard}",
    )


main(story, 900)  # it builds 0.4.0 and 0.5.0
