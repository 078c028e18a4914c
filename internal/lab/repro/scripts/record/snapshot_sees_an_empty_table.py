"""A report starts while a migration rewrites its table (ALTER COLUMN ... TYPE bigint). The migration changes no value.
The snapshot waits for the migration's lock, then finds no rows at all, and the report commits and mails that.
--control: the migration takes the same lock for as long, but only adds a column."""

import time

import _shop
import database_lab

SCHEMA = "CREATE TABLE stock (sku text PRIMARY KEY, qty integer NOT NULL); INSERT INTO stock VALUES ('crate', 30), ('pallet', 70);"
CONFIG = """
[records]
stock = { service = "a", table = "stock", key_columns = ["sku"], columns = ["qty"] }

[tools.total]
service = "a"
tier = "read"
resources = ["stock"]
isolation = "snapshot"
request.sql = "SELECT coalesce(sum(qty), 0)::bigint AS n FROM stock"
""" + _shop.record_tools("stock")


def story(lab, control):
    db, client = _shop.start(lab, SCHEMA, CONFIG)

    def total(tx):
        n = tx.call("total", {})["rows"][0]["n"]
        tx.call("mail", {"key": f"{n} in stock"})
        return n

    def crate(tx):
        return tx.snapshot(lambda tx: [tx.call("get_stock", {"key": "crate"})])

    before = [client.run(f, id="before " + f.__name__).value for f in (total, crate)]
    assert before == [100, [{"qty": 30}]], before
    with db.connect() as migration, migration.transaction():
        migration.execute(
            "ALTER TABLE stock ADD COLUMN note text" if control else "ALTER TABLE stock ALTER qty TYPE bigint"
        )
        runs = [database_lab.Later(lambda f: client.run(f, id="during " + f.__name__), f) for f in (total, crate)]
        time.sleep(1.5)  # as a table of some size would take
    assert all(run.get(60) for run in runs), [run.error for run in runs]
    during = [run.value.value for run in runs]
    database_lab.until(lambda: len(_shop.made(lab, "mail")) == 2, 10)
    return (
        during == before,
        f"the total and the record are {before}, as in every committed state",
        f"{during}, mails {_shop.made(lab, 'mail')}, and the table has {db.sql('SELECT sku, qty FROM stock')}",
    )


database_lab.main(story)
