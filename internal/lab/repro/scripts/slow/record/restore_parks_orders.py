"""Known as restore-parks-submitted-workflows. A dump that has every commit is restored, and its rows take 30 s to load. Orders that are
submitted meanwhile must wait (P25, D40). --control spends those 30 s after the primary keys have been made."""

import re

from _lab import main
from _shop import CONFIG, SCHEMAS, mailed, ship
from processes import later, until


def story(lab, control):
    inventory, _ = lab.start(SCHEMAS, CONFIG)
    lab.worker()
    ship(lab, "first")
    assert lab.ends("first") == "COMMITTED"
    dump = inventory.folder("dump") / "inventory.sql"
    inventory.tool("pg_dump", "--clean", "--if-exists", "-f", dump, "-d", inventory.url())
    text, found = re.subn(
        r"(?m)^CREATE TRIGGER" if control else r"(?m)^COPY public.stock",
        r"SELECT pg_sleep(30);\n\g<0>",
        dump.read_text(),
        count=1,
    )
    assert found
    dump.write_text(text)  # the sleep stands for a large table
    restore = later(inventory.tool, "psql", "-qX", "-v", "ON_ERROR_STOP=1", "-f", dump, "-d", inventory.url())
    assert until(lambda: inventory.sql("SELECT 1 FROM pg_stat_activity WHERE wait_event = 'PgSleep'"), 20)
    restore.join(6)
    for i in range(3):
        ship(lab, f"order-{i}", i)
    restore.join()
    assert inventory.sql("SELECT count(*) FROM pg_event_trigger") == [(2,)], "the restore has failed"
    until(lambda: len(mailed(lab, "order")) == 3, 15)
    parked = lab.ask("ListSubmissions", state="PARKED").get("submissions", [])
    assert parked or len(mailed(lab, "order")) == 3, lab.cli("submissions")[1]
    return (
        not parked,
        "the orders wait for the restore, and commit",
        f"{len(mailed(lab, 'order'))} committed, and {len(parked)} are parked",
    )


main(story, 110)
