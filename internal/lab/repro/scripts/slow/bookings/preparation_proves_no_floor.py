"""preparation-proves-no-floor. With `accept_lost_commits`, Ann takes the last seat, and the standby lacks that. Bob's order has had its first pass,
and its preparation queues behind a slow one. The standby is promoted. Bob's statement finds the seat free there, and his carrier is booked.
--control: the standby is promoted before Bob's order arrives."""

import time

import _lab
from processes import until

CONFIG = """
[services]
shop = { driver = "postgres", url = "${SHOP}", accept_lost_commits = true, concurrency = 1, timeout = "40s", retry_timeout = "10s" }

[tools.take_seat]
service = "shop"
own_rows = true
resources = ["seats/{seat}"]
request = { sql = "UPDATE seats SET owner = $1 WHERE seat = $2 AND owner IS NULL", params = ["{who}", "{seat}"], min_rows = 1 }
schema.properties = { who.type = "string", seat.type = "string" }

[tools.slow]
service = "shop"
own_rows = true
resources = ["notes/{order}"]
request.sql = "INSERT INTO notes SELECT 1 FROM pg_sleep(8)"
schema.properties.order.type = "string"
"""


def story(lab, control):
    server = _lab.Server(lab, "a", standby=True)
    shop = server.database(
        "shop",
        "CREATE TABLE seats (seat text PRIMARY KEY, owner text); INSERT INTO seats VALUES ('1'), ('2'); CREATE TABLE notes (n int)",
    )
    lab.start(CONFIG, gateways=1)
    lab.submit("first", ("take_seat", {"who": "zoe", "seat": "1"}))
    assert lab.ended("first", 20) == "COMMITTED"
    time.sleep(1)
    (
        shop.sql("ALTER SYSTEM SET primary_conninfo = ''", server.standby),
        shop.sql("SELECT pg_reload_conf()", server.standby),
    )
    assert until(lambda: not shop.sql("TABLE pg_stat_replication"), 10)
    lab.submit("ann", ("take_seat", {"who": "ann", "seat": "2"}))
    assert lab.ended("ann", 20) == "COMMITTED"
    lab.submit("slow", ("slow", {"order": "slow"}), ("book", {"order": "slow"}))
    assert until(
        lambda: shop.one(
            "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep' AND query_start < now() - interval '0.7 s'"
        ),
        20,
    )

    def promote():
        return shop.sql("SELECT pg_promote()", server.standby)

    control and (promote(), time.sleep(2))
    lab.submit("bob", ("take_seat", {"who": "bob", "seat": "2"}), ("book", {"order": "bob"}))
    time.sleep(1)
    control or promote()
    server.primary = server.standby
    assert until(lambda: "ann" in lab.parked(), 20), lab.parked()
    time.sleep(3)
    print("replay:", lab.cli("replay", "shop", "--inexact")[1].strip())
    booked = lab.stubs.orders()
    return (
        "bob" not in booked,
        "no booking for Bob, whose seat Ann has",
        f"bookings {booked}, seats {shop.sql('TABLE seats')}, prepared {shop.prepared()}",
    )


_lab.main(story, 120)
