"""A replay stops between the two applies of a booking whose late writes went first. The second lists a charge that has been made.

Eight orders each take a pallet, charge an account of their own and book a carrier, which answers them all at once, so that their
applies interleave. Every other account was filled only after the dump, so the replay stops at its order, which is given up.
An operator who makes the writes that are parked at such a stop charges an account twice. --control answers the orders one at a time.
"""

import threading

from _lab import Cluster, Postgres, Stub, later, main, say, until
from _shop import SCHEMA, config, order
from launch import CONTROL

NAMES = [f"c{i}" for i in range(8)]


def story() -> tuple[bool, object, object]:
    pg, stub = Postgres(), Stub()
    accounts = "".join(f"INSERT INTO accounts VALUES ('{name}', {i % 2 * 1000});" for i, name in enumerate(NAMES))
    pg.create("shop", SCHEMA % "" + accounts)
    pg.install(cfg := config(pg, stub))
    c = Cluster(cfg)
    c.commit("before", *order("before", "bob", "crate"))
    dump = pg.dump("shop")
    pg.sql("shop", "UPDATE accounts SET cents = 1000 WHERE cents = 0")

    def buy(name: str) -> object:
        take, charge, _, book, _ = order(name, name)
        return c.commit(name, take, charge, book)

    if CONTROL:
        assert all([buy(name) for name in NAMES])
    else:
        together = threading.Barrier(len(NAMES), timeout=30)
        stub.rule = lambda path, body: (together.wait(), None)[1]
        assert all(ended() for ended in [later(buy, name) for name in NAMES])

    pg.load("shop", dump)
    until("the loss is named", c.parked)
    for _ in range(2 * len(NAMES)):
        say(c.cli("replay", "shop", check=False).text)
        if not (parked := c.parked()):
            return True, "no parked write that has been made", "none"
        charged = pg.sql(
            "shop", "SELECT 'accounts/' || name FROM accounts WHERE name LIKE 'c_' AND cents = 900"
        ).split()
        if made := [
            w["resource"] for e in parked for w in e["arguments"].get("writes", []) if w["resource"] in charged
        ]:
            return False, "no parked write that has been made", made
        c.resolve(parked[0], "give-up")
    raise RuntimeError(f"the replay does not end: {parked}")


main(story)
