"""`pg_restore --clean` of a dump that has every commit. It drops the user's keys and tables before Sluice's, and meanwhile Sluice sees no restore.
A report of the shop's own holds one table for 8 s, so the restore waits in that phase. Orders that arrive must wait (P25).
--control: the restore has --single-transaction, so nobody sees that phase.
"""

from _lab import Cluster, Postgres, Stub, later, main, run, say, until
from _store import SCHEMA, config, state, submit, work
from launch import CONTROL, PG_BIN


def story():
    pg, stub = Postgres(), Stub()
    pg.create("shop", SCHEMA)
    c = Cluster(config(pg, stub))
    work(c)
    submit(c, "take", "before")
    until("the first order", lambda: stub.applied)
    dump = pg.dump("shop", "dump", "-Fc")
    report = later(pg.sql, "shop", "BEGIN; SELECT count(*) FROM customers; SELECT pg_sleep(8); COMMIT")
    until("the report", lambda: pg.sql("shop", "SELECT 1 FROM pg_stat_activity WHERE wait_event = 'PgSleep'"))
    restore = later(
        run, f"{PG_BIN}/pg_restore", "--clean", "--if-exists", *["-1"] * CONTROL, "-d", pg.url("shop"), dump
    )
    until(
        "the restore waits",
        lambda: pg.sql(
            "shop", "SELECT 1 FROM pg_stat_activity WHERE application_name = 'pg_restore' AND wait_event_type = 'Lock'"
        ),
    )
    ids = [f"order-{i}" for i in range(3)]
    for id in ids:
        assert "http_error" not in submit(c, "take", id)
    report(), restore()

    def ended():
        if c.parked():
            say(c.cli("replay", "shop", check=False).text)
        return all(state(c, id)["state"] in ("COMMITTED", "FAILED", "PARKED") for id in ids)

    until("the orders end", ended, 60)
    ends = [state(c, id) for id in ids]
    return (
        all(e["state"] == "COMMITTED" for e in ends),
        "3 orders that wait and commit",
        f"{[e['state'] for e in ends]}: {ends[0].get('outcome', {}).get('error', {}).get('message')}",
    )


main(story)
