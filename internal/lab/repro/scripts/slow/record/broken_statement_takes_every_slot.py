"""A migration renames the table of one reversible statement, and 20 submitted orders make that. A workflow of another name
makes a sound reversible statement in the same database, and must commit meanwhile. --control has only 8 such orders."""

from _lab import main
from processes import until

import sluice

SCHEMA = "CREATE TABLE seats (id text); CREATE TABLE docks (id text)"
CONFIG = """
[services]
shop = { driver = "postgres", url = "${SHOP}" }
""" + "".join(
    f"""
[tools.hold_{table}]
service = "shop"
tier = "reversible"
undo_leaves_trace = false
resources = ["{table}/{{id}}"]
request = {{ sql = "INSERT INTO {table} VALUES ($1)", params = ["{{id}}"] }}
undo = {{ sql = "DELETE FROM {table} WHERE id = $1", params = ["{{id}}"] }}
"""
    for table in ("seats", "docks")
)


def dock(tx: sluice.Tx, id: str) -> None:
    tx.call("hold_docks", {"id": id})


def story(lab, control):
    (shop,) = lab.start({"shop": SCHEMA}, CONFIG, gateways=1)
    (docking,) = lab.worker(dock)
    shop.sql("ALTER TABLE seats RENAME TO places")
    orders = [f"order{n}" for n in range(8 if control else 20)]
    for id in orders:
        lab.submit(id, ("hold_seats", {"id": id}))
    until(lambda: "WAITING" not in map(lab.state, orders), 10)
    docking.options(id="sound").start("sound")
    end = lab.ends("sound", 60)
    return end == "COMMITTED", "the sound workflow to commit within a minute", end


main(story, 150)
