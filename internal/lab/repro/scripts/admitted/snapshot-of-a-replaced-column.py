"""A snapshot sums 600, and then 0, though every committed state has 600. In between, one transaction has replaced the column
by a wider copy, or has moved an inheriting table's rows into its parent. Neither changes a file of the table that is read.
--control: the migration is ALTER COLUMN TYPE."""

import _lab
import _sql

SCHEMA = """CREATE TABLE stock (qty int); INSERT INTO stock VALUES (600);
CREATE TABLE bins (qty int); CREATE TABLE old_bins () INHERITS (bins); INSERT INTO old_bins VALUES (600)"""
MIGRATIONS = {
    "stock": "ALTER TABLE stock ADD wide bigint; UPDATE stock SET wide = qty; ALTER TABLE stock DROP qty; ALTER TABLE stock RENAME wide TO qty",
    "bins": "INSERT INTO bins SELECT * FROM old_bins; DROP TABLE old_bins",
}
CONFIG = "".join(
    _sql.read(table, f"SELECT coalesce(sum(qty), 0) AS n FROM {table} WHERE qty > $1", "over", table + "/{over}")
    for table in MIGRATIONS
)


def story(lab):
    db = _lab.Postgres(lab, SCHEMA)
    lab.configure(CONFIG, a=db)
    client, got = _lab.Cluster(lab).gateway().client(), {}
    for table, other in ("stock", "bins"), ("bins", "stock"):
        due = [f"ALTER TABLE {table} ALTER qty TYPE bigint" if lab.control else MIGRATIONS[table]]

        def report(tx):
            first = tx.call(other, {"over": 0})["rows"][0]["n"]
            if due:
                db.sql(due.pop())
            return [first, tx.call(table, {"over": 0})["rows"][0]["n"]]

        _lab.commit(client, table, lambda tx: got.update({table: tx.snapshot(report)}))
    return all(sums == [600, 600] for sums in got.values()), "600 each time", got


_lab.main(story)
