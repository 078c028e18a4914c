"""A dump that has all 200 commits is restored with --clean, and its rows take 6 s to load. One order arrives as the load begins.
It must wait until the session has ended, and then commit with no operator, since nothing is lost (P25).
--control: the order arrives after the restore.
"""

import os
import time

from _lab import Cluster, Postgres, Stub, later, main, run, until, write
from _store import SCHEMA, config, state, submit, work
from launch import CONTROL, PG_BIN


def story():
    pg, stub = Postgres(), Stub()
    pg.create("shop", SCHEMA)
    c = Cluster(config(pg, stub))
    work(c)
    for i in range(200):
        submit(c, "take", f"before-{i}")
    until("the first orders", lambda: len(stub.applied) == 200)
    with open(pg.dump("shop", "dump", "--clean", "--if-exists")) as f:  # the sleep stands for a large table
        dump = write(
            "slow", f.read().replace("COPY public.customers", "SELECT pg_catalog.pg_sleep(6);\nCOPY public.customers")
        )
    restore = later(run, f"{PG_BIN}/psql", pg.url("shop"), "-Xq", "-v", "ON_ERROR_STOP=1", "-f", dump)
    until("the load", lambda: pg.sql("shop", "SELECT 1 FROM pg_stat_activity WHERE wait_event = 'PgSleep'"))
    if CONTROL:
        restore()
    time.sleep(float(os.environ.get("AFTER", 0)))
    submit(c, "take", "order")
    assert restore() and pg.sql("shop", "SELECT count(*) FROM orders WHERE id LIKE 'before%'") == "200"
    until("the order", lambda: state(c, "order")["state"] == "COMMITTED", 30, must=False)
    end, parked = state(c, "order")["state"], c.parked()
    return (
        end == "COMMITTED" and not parked,
        "a commit, and nothing parked",
        f"{end} after 30 s, and {len(parked)} parked: {[e['reason'] for e in parked[-1:]]}",
    )


main(story)
