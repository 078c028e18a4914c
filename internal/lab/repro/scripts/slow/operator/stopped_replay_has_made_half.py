"""A replay commits a booked order's early writes, stops at its late ones, and says that none were made.

The order charges an account (an early write), takes held stock (a late one) and books a carrier. Its pallets came from a
delivery that the shop's own program entered after the dump. The operator follows docs/services.md: "make its writes and say done".
--bounded: the charge has a minimum.
--control: the order has no deciding call, so it is an ordinary commit.
"""

import sys

from _lab import Cluster, Postgres, Stub, main, say, until
from _shop import SCHEMA, books, config, order
from launch import CONTROL

# A charge with a bound also reads its row, so it commits after the late writes. One with none commits before them.
FEE = 'fee = { records = "accounts", op = "add", key = "{name}", field = "cents", amount = "cents", negate = true }'
CHARGE = "charge" if "--bounded" in sys.argv else "fee"


def story():
    pg, stub = Postgres(), Stub()
    pg.create("shop", SCHEMA % "" + "UPDATE stock SET qty = 0 WHERE sku = 'pallet';")
    pg.install(cfg := config(pg, stub, more=FEE))
    c = Cluster(cfg)
    c.commit("before", *order("before", "bob", "crate"))
    dump = pg.dump("shop")
    delivery = "UPDATE stock SET qty = qty + 5 WHERE sku = 'pallet'"
    pg.sql("shop", delivery)
    last = ("send_mail" if CONTROL else "book"), dict(order="o1")
    c.commit("o1", ("reserve", dict(sku="pallet", qty=1)), (CHARGE, dict(name="ann", cents=100)), last)
    say("confirmed:", confirmed := books(pg))

    pg.load("shop", dump)
    until("the loss is named", c.parked)
    say("restored:", restored := books(pg))
    say(c.cli("replay", "shop").text)
    say("after the replay has stopped:", stopped := books(pg))
    e, *rest = c.parked()  # late writes that went first are an entry of their own
    say("parked:", e["reason"], e["arguments"])

    pg.sql("shop", delivery)  # the shop enters its lost delivery again
    for w in e["arguments"]["writes"]:  # "make its writes and say done"
        table, key = w["resource"].split("/")
        pg.sql(
            "shop",
            f"UPDATE {table} SET {w['field']} = {w['field']} + {w['amount']} WHERE {dict(stock='sku', accounts='name')[table]} = '{key}'",
        )
    c.resolve(e, "done")
    if rest:
        say(c.cli("replay", "shop").text)
    c.commit("after", *order("after", "bob", "crate"))
    final = books(pg)
    return (
        final == confirmed,
        f"{confirmed}",
        f"{final}; the stopped replay had turned {restored} into {stopped}, and said {e['reason'][:34]!r}",
    )


main(story)
