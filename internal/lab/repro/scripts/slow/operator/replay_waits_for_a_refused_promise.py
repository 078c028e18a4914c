"""A base backup has a prepared promise, which its carrier later refused. After a restore, the replay waits for that promise's lock for ever.

The database stays barred, and the message blames another program.
--control: the base backup is taken just after the refusal.
"""

import threading

from _lab import Cluster, Postgres, Stub, later, main, say, until
from _shop import SCHEMA, books, config
from launch import CONTROL


def story():
    pg, stub = Postgres(), Stub()
    pg.create("shop", SCHEMA % "")
    pg.install(cfg := config(pg, stub).replace('driver = "postgres",', 'driver = "postgres", retry_timeout = "8s",'))
    c = Cluster(cfg)
    c.commit("before", ("charge", dict(name="bob", cents=1)))
    answer = threading.Event()
    stub.rule = lambda path, body: (answer.wait(9), (422, {"error": "no truck"}))[1]
    outcome = later(c.attempt, "refused", ("charge", dict(name="ann", cents=100)), ("book", dict(order="refused")))
    until("the carrier is called", lambda: stub.requests)
    base = None if CONTROL else pg.base_backup()
    answer.set()
    assert outcome()["outcome"]["state"] == "ABORTED"
    base = base or pg.base_backup()
    c.commit("lost", ("charge", dict(name="ann", cents=7)))

    pg.go_back_to(base)
    until("the loss is named", c.parked)
    for _ in range(3):
        say((replay := c.cli("replay", "shop", check=False)).text)
        if not replay.returncode:
            break
    prepared, cents = pg.sql("shop", "SELECT gid FROM pg_prepared_xacts").splitlines(), books(pg)["cents"]
    return (
        cents == 993 and not c.parked(),
        "993 cents and nothing parked",
        f"{cents} cents, {len(c.parked())} parked, and prepared {prepared}",
    )


main(story)
