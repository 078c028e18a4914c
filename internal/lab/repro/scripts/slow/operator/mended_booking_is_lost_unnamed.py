"""An operator mends a parked booking by hand, as the runbook says. A later restore of the database loses those writes, and nothing names them.

The replay reports success, and reopens the lane. The same pallet can be sold again.
--control: the operator mends the cause and says retry, so that Sluice makes the writes.
"""

import threading
import time

from _lab import Cluster, Postgres, Stub, later, main, run, say, until
from _shop import SCHEMA, books, config
from launch import CONTROL
from launch import SLUICE as NEW


def story():
    pg, stub = Postgres(), Stub()
    pg.create("shop", SCHEMA % "")
    pg.install(cfg := config(pg, stub))
    c = Cluster(cfg)
    c.commit("before", ("charge", dict(name="bob", cents=1)))
    dump = pg.dump("shop")

    answer = threading.Event()
    stub.rule = lambda path, body: answer.wait(9) and None
    outcome = later(
        c.attempt,
        "o1",
        ("reserve", dict(sku="pallet", qty=1)),
        ("charge", dict(name="ann", cents=100)),
        ("book", dict(order="o1")),
        timeout=100,
    )
    until("the carrier is called", lambda: stub.requests)
    say(run(NEW, "release", c.file, "--older-than", "1ms").text)  # "A promise stays open"
    pg.sql("shop", "UPDATE accounts SET cents = cents - 950 WHERE name = 'ann'")  # another program
    answer.set()
    (e,) = until("the booking is parked", c.parked)
    say("parked:", e["reason"])
    pg.sql("shop", "UPDATE accounts SET cents = cents + 950 WHERE name = 'ann'")
    if CONTROL:
        c.resolve(e, "retry")
    else:
        pg.sql(
            "shop",
            "UPDATE accounts SET cents = cents - 100 WHERE name = 'ann'; UPDATE stock SET qty = qty - 1 WHERE sku = 'pallet'",
        )
        c.resolve(e, "done")
    assert outcome()["outcome"]["state"] == "COMMITTED"
    say("confirmed:", confirmed := books(pg))

    pg.load("shop", dump)
    for e in until("the loss is noticed", c.parked):
        say("parked:", e["workflow"], e["reason"])
    say(said := c.cli("replay", "shop").text)
    time.sleep(2)
    final, parked = books(pg), c.parked()
    return (
        final == confirmed or bool(parked),
        f"{confirmed}, or o1 parked as lost",
        f"{final}, {len(parked)} parked, and {said.splitlines()[-1]!r}",
    )


main(story)
