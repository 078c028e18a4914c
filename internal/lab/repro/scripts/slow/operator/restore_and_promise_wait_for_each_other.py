"""`pg_restore --clean` starts while one booking is with its carrier. The carrier answers at once, but the restore and the booking wait for each other for ever.

--vacuum: the command is VACUUM FULL sluice_verdicts.
--control: the command starts just after the booking.
"""

import sys
import threading

from _lab import Cluster, Postgres, Stub, later, main, say, spawn, until
from _shop import SCHEMA, config
from launch import CONTROL, PG_BIN


def story():
    pg, stub = Postgres(), Stub()
    pg.create("shop", SCHEMA % "")
    pg.install(cfg := config(pg, stub, stock="", orders=""))
    c = Cluster(cfg)
    c.commit("before", ("charge", dict(name="bob", cents=1)))
    dump = pg.dump("shop", "dump", "-Fc")
    answer = threading.Event()
    stub.rule = lambda path, body: answer.wait(9) and None
    outcome = later(c.attempt, "o1", ("charge", dict(name="ann", cents=100)), ("book", dict(order="o1")), timeout=100)
    until("the carrier is called", lambda: stub.requests)
    if CONTROL:
        answer.set()
        outcome()
    if "--vacuum" in sys.argv:
        command = spawn("command", [f"{PG_BIN}/psql", pg.url("shop"), "-c", "VACUUM FULL sluice_verdicts"])
    else:
        command = spawn("command", [f"{PG_BIN}/pg_restore", "--clean", "--if-exists", "-d", pg.url("shop"), dump])

    def waiting():
        return pg.sql(
            "postgres",
            "SELECT left(query, 70) FROM pg_stat_activity WHERE wait_event_type = 'Lock' AND application_name !~ '^sluice'",
        )

    until("it waits or ends", lambda: command.poll() is not None or waiting())
    answer.set()
    ended = until("it ends", lambda: command.poll() is not None, 45, must=False)
    if not ended:
        say(
            "waits:",
            waiting(),
            "| prepared:",
            pg.sql("postgres", "SELECT gid FROM pg_prepared_xacts"),
            "| parked:",
            [e["reason"][:80] for e in c.parked()],
        )
    return (
        bool(ended),
        "the command to end once the carrier has answered",
        "that"
        if ended
        else f"a command that still waits after 45 s, and a booking that is {c.post('GetOutcome', workflow='o1')['state']}",
    )


main(story)
