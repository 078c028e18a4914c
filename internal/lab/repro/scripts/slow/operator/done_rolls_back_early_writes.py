"""`sluice config apply` renames a SQL read while a booking is with its carrier. The booked order is parked, and `done` rolls its writes back.

The operator makes the late write, which is the take of stock, and says done. The order commits, and its charge and its row are gone.
If Sluice parks it again, and names a prepared transaction to commit, the operator does that.
--force: the file changes a collection with --park-unroutable instead.
--control: the file only adds the read's new name.
"""

import json
import re
import sys
import threading
import time

from _lab import Cluster, Postgres, Stub, later, main, say, until
from _shop import SCHEMA, books, config, order
from launch import CONTROL

READ = '%s = { service = "shop", tier = "read", request = { sql = "SELECT cents FROM prices WHERE sku = $1", params = ["{sku}"] } }\n'


def story():
    pg, stub = Postgres(), Stub()
    pg.create(
        "shop",
        SCHEMA % ""
        + "CREATE TABLE prices (sku text PRIMARY KEY, cents int); INSERT INTO prices VALUES ('pallet', 100);",
    )
    pg.install(cfg := config(pg, stub, more=READ % "price"))
    c = Cluster(cfg)
    answer = threading.Event()
    stub.rule = lambda path, body: answer.wait(9) and None
    outcome = later(c.attempt, "o1", ("price", dict(sku="pallet")), *order("o1"), timeout=100)
    until("the carrier is called", lambda: stub.requests)

    if "--force" in sys.argv and not CONTROL:
        applied = later(
            c.apply,
            config(pg, stub, stock='held.qty = "held"\nnever_refuses = true', more=READ % "price"),
            "--park-unroutable",
            check=False,
        )
    else:
        applied = later(
            c.apply, config(pg, stub, more=READ % "get_price" + (READ % "price" if CONTROL else "")), check=False
        )
    until("the file is in force", lambda: json.loads(c.cli("config", "--json").stdout).get("version") == 1)
    time.sleep(1)
    answer.set()

    def advice():
        return [(found[0], e) for e in c.parked() if (found := re.search("COMMIT PREPARED '.*?'", e["reason"]))]

    until("an end", lambda: c.parked() or stub.at("/mail"))
    for e in c.parked():
        say("parked:", e["reason"])
        say("prepared:", pg.sql("shop", "SELECT gid FROM pg_prepared_xacts").splitlines())
        pg.sql("shop", "UPDATE stock SET qty = qty - 1 WHERE sku = 'pallet'")
        c.resolve(e, "done")
        until("an end, or more advice", lambda: stub.at("/mail") or advice())
        for statement, again in advice():
            pg.sql("shop", statement)
            c.resolve(again, "retry")
    state = outcome()["outcome"]["state"]
    say("config apply said:", applied().text)
    until("the mail", lambda: stub.at("/mail"))
    until("nothing is prepared", lambda: not pg.sql("shop", "SELECT gid FROM pg_prepared_xacts"))
    want, got = dict(stock=9, cents=900, orders=1), books(pg)
    return (
        got == want,
        f"{want}",
        f"{got} for an order that is {state}, with {len(stub.at('/book'))} booking and {len(stub.at('/mail'))} mail",
    )


main(story)
