"""`pg_restore --clean` of a dump that has every commit. It first drops foreign keys, triggers and indexes, and meanwhile Sluice sees no restore.
A report of the shop's own holds one table for 6 s, so the restore waits in that phase. An order for a seat that is sold must wait, and be refused (P25, B1).
--control: the restore has --single-transaction, so nobody sees that phase.
"""

from _lab import Cluster, Postgres, Stub, later, main, run, say, until
from _store import SCHEMA, config
from launch import CONTROL, PG_BIN


def story():
    pg, stub = Postgres(), Stub()
    pg.create("shop", SCHEMA + "CREATE UNIQUE INDEX ON orders (sku); CREATE INDEX ON customers (level);")
    c = Cluster(config(pg, stub))

    def order(id):
        return (
            c.attempt(id, ("add_order", dict(id=id, order=dict(sku="seat 7"))), ("send_mail", dict(id=id)))
            .get("outcome", {})
            .get("state")
        )

    assert (order("ann"), order("eve")) == ("COMMITTED", "ABORTED")
    dump = pg.dump("shop", "dump", "-Fc")
    report = later(pg.sql, "shop", "BEGIN; SELECT count(*) FROM customers; SELECT pg_sleep(6); COMMIT")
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
    bob = later(order, "bob")
    report(), restore()
    if until("a loss", c.parked, 4, must=False):
        say(c.cli("replay", "shop", check=False).text)
    end, mails = bob(), [a["body"]["id"] for a in stub.applied]
    return (
        end != "COMMITTED" and mails == ["ann"],
        "one sale of the seat",
        f"bob is {end}, mails to {mails}, and the orders {pg.sql('shop', 'SELECT id FROM orders').split()}",
    )


main(story)
