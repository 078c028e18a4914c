"""The shop's tables are in the schema `app`, as `table = "app.stock"` allows. Sluice's go to `public`, the role's first schema.
The nightly job dumps `app`, which is all that the shop has. Its restore loses five confirmed orders, and Sluice must name them (D14e, P25).
--control: the role's search path is `app`, so Sluice's tables are in that dump.
"""

import time

from _lab import Cluster, Postgres, Stub, main, run, say, until, write
from _store import SCHEMA, config
from launch import CONTROL, PG_BIN
from launch import SLUICE as NEW


def story():
    pg, stub = Postgres(), Stub()
    pg.create(
        "shop",
        "CREATE SCHEMA app; SET search_path = app;"
        + SCHEMA
        + "UPDATE stock SET qty = 6;"
        + "ALTER DATABASE shop SET search_path = app;" * CONTROL,
    )
    text = "\n".join(
        line
        for line in config(pg, stub).replace('table = "', 'table = "app.').splitlines()
        if "request.sql" not in line
    )
    pg.sql("shop", run(NEW, "tools", "sql", file := write("checked.toml", text), "shop").stdout)
    say(run(NEW, "tools", "check", file).text.splitlines()[-1])
    c = Cluster(text)

    def order(id):
        attempt, answers = c.begin(
            id,
            ("reserve", dict(sku="pallet", qty=1)),
            ("add_order", dict(id=id, order=dict(sku="pallet"))),
            ("send_mail", dict(id=id)),
        )
        if "REFUSED" in str(answers[0]).upper().replace("'REFUSED': FALSE", ""):
            return c.post("Abort", workflow=id, attempt=attempt)
        return c.post("Commit", workflow=id, attempt=attempt, calls=3)

    assert order("before")["outcome"]["state"] == "COMMITTED"
    dump = pg.dump("shop", "dump", "-Fc", "-n", "app")
    for i in range(5):
        assert order(f"lost-{i}")["outcome"]["state"] == "COMMITTED"
    run(f"{PG_BIN}/pg_restore", "--clean", "--if-exists", "-d", pg.url("shop"), dump)
    if until("the loss is named", c.parked, 8, must=False):
        say(c.cli("replay", "shop").text)
    for i in range(5):
        order(f"later-{i}")
    time.sleep(1)
    rows = int(pg.sql("shop", "SELECT count(*) FROM app.orders WHERE id LIKE 'lost%'"))
    return (
        (rows, len(stub.applied)) == (5, 6),
        "the 5 lost orders named and replayed, and 6 pallets sold",
        f"{rows} of them, {len(c.parked())} parked, and {len(stub.applied)} of 6 pallets sold",
    )


main(story)
