"""`reports` is a database of its own, which is only read. Its name or proxy then moves to the database of `inventory`, as when a
reporting copy is retired. It must then count as down. Instead it is used, also while that database is barred for a lost commit.
--control: the gateways are restarted after the move."""

import subprocess
import time

import _lab
from processes import PG_BIN, Link, until

SCHEMA = "CREATE TABLE stock (sku text PRIMARY KEY, qty bigint NOT NULL); INSERT INTO stock VALUES ('pallet', 2)"
CONFIG = """
[services]
inventory = { driver = "postgres", url = "${INVENTORY}" }
reports = { driver = "postgres", url = "${REPORTS}" }
[records]
stock = { service = "inventory", table = "stock", key_columns = ["sku"], columns = ["qty"] }
reported = { service = "reports", table = "stock", key_columns = ["sku"], columns = ["qty"] }
[tools]
reserve = { records = "stock", op = "add", key = "{sku}", field = "qty", amount = 1, negate = true, min = 0 }
report = { records = "reported", op = "get", key = "{sku}" }
"""


def story(lab, control):
    import sluice

    inventory, reports = lab.database("inventory", SCHEMA), lab.database("reports", SCHEMA)
    name = Link(lab.port(reports.primary))
    lab.env["REPORTS"] = f"postgres://postgres@127.0.0.1:{name.port}/postgres?sslmode=disable"
    lab.start(CONFIG)
    client = lab.client()

    def sell(id):
        return client.run(lambda tx: tx.call("reserve", {"sku": "pallet"}) and None, id=id)

    sell("first"), time.sleep(4)
    name.move(lab.port(inventory.primary))
    for gateway in ("g1", "g2") if control else ():
        lab.stop(gateway), lab.run(gateway)
        assert until(lambda: "failed" not in lab.ask("GetStatus", gateway), 30)
    time.sleep(4)
    dump = inventory.tool("pg_dump", "--clean", "--if-exists", inventory.url())
    sell("last")
    subprocess.run([PG_BIN / "psql", "-q1", inventory.url()], input=dump, text=True, check=True, capture_output=True)
    assert until(lambda: "last" in lab.cli("parked")[1], 30), "the loss was not noticed"
    try:
        seen = client.run(lambda tx: tx.call("report", {"sku": "pallet"}), id="report", give_up_after=15).value
    except sluice.SluiceError as error:
        return (
            True,
            "the report waits",
            f"{type(error).__name__}; {lab.cli('status')[1].count('leads to the database of')} line of the status says why",
        )
    return (
        False,
        "the report waits, since both pallets are sold and the database is barred",
        f"it committed, having read {seen}",
    )


_lab.main(story)
