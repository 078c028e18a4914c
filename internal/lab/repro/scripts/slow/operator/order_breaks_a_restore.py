"""The database is made anew, and `pg_restore --single-transaction` loads a dump that has every commit. One order arrives just before.
Sluice makes its tables in the empty database, so the restore fails and loads nothing. The order must just wait (P25).
--control: the order arrives after the restore.
"""

import os
import time

from _lab import Cluster, Postgres, Stub, main, run, say, until
from _store import SCHEMA, config, submit, work
from launch import CONTROL, PG_BIN


def story():
    pg, stub = Postgres(), Stub()
    pg.create("shop", SCHEMA)
    c = Cluster(config(pg, stub))
    work(c)
    submit(c, "take", "before")
    until("the first order", lambda: stub.applied)
    dump, tries = pg.dump("shop", "dump", "-Fc"), []
    for i in range(3):  # the operator tries again
        pg.sql("postgres", "DROP DATABASE shop WITH (FORCE); CREATE DATABASE shop")
        if not CONTROL:
            submit(c, os.environ.get("KIND", "put"), f"order-{i}")
        time.sleep(3)
        say(
            "tables in the new database:",
            pg.sql("shop", "SELECT string_agg(tablename, ' ') FROM pg_tables WHERE schemaname = 'public'"),
        )
        tries.append(run(f"{PG_BIN}/pg_restore", "--single-transaction", "-d", pg.url("shop"), dump, check=False))
        if tries[-1].returncode == 0:
            break
    return (
        tries[0].returncode == 0,
        "a restore that succeeds",
        f"the exit codes {[t.returncode for t in tries]}: {tries[0].text[:140]!r}",
    )


main(story)
