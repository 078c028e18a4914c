"""Another program replaces a row by an equal one in one transaction, while a workflow's statement waits for it. The workflow commits,
and its statement has done nothing: one with a backslash or a dollar quote, one of a role with narrow grants, or an INSERT from a locking SELECT.
--control: that program updates the row in its place."""

import time

import _lab
import _sql

TAKE = "UPDATE %s SET qty = qty - 1 WHERE sku = $1"
ALL = "SELECT, INSERT, UPDATE, DELETE"
CASES = {
    "plain": (TAKE, ALL, 9),
    "backslash": (TAKE + r" AND sku ~ '^\w+'", ALL, 9),
    "dollar_quote": (TAKE + " AND sku <> $$none$$", ALL, 9),
    "column_grants": (TAKE, "SELECT (sku, qty), UPDATE (qty)", 9),
    "delete_grant": ("DELETE FROM %s WHERE sku = $1", "SELECT, DELETE", 0),
    "locking_select": ("INSERT INTO %s SELECT 'copy', qty FROM %s WHERE sku = $1 FOR SHARE", ALL, 20),
}


def story(lab):
    db, config = _lab.Postgres(lab, "CREATE ROLE clerk LOGIN"), ""
    for name, (sql, grants, _) in CASES.items():
        db.sql(f"CREATE TABLE {name} (sku text PRIMARY KEY, qty int); GRANT {grants} ON {name} TO clerk")
        db.sql(f"INSERT INTO {name} VALUES ('pallet', 10)")
        config += _sql.tool(name, sql.replace("%s", name), "sku", name + "/{sku}")
    db.sql("GRANT CREATE ON DATABASE postgres TO clerk; GRANT CREATE ON SCHEMA public TO clerk")
    lab.configure(config + _lab.database("a", db).replace("postgres@", "clerk@"), a=db)
    client, missed = _lab.Cluster(lab).gateway().client(), []
    for name, (_, _, want) in CASES.items():
        with db.connect() as other, other.transaction():
            replace = f"DELETE FROM {name}; INSERT INTO {name} VALUES ('pallet', 10)"
            other.execute(f"UPDATE {name} SET qty = 10" if lab.control else replace)
            run = _lab.Later(_lab.attempt, client, name, lambda tx: tx.call(name, {"sku": "pallet"}))
            while run.is_alive() and not other.execute("SELECT 1 FROM pg_locks WHERE NOT granted").fetchone():
                time.sleep(0.001)
        assert (ended := run.get(35)), run.error
        assert ended == "committed" or not lab.control, ended
        if ended == "committed" and db.one(f"SELECT coalesce(sum(qty), 0) FROM {name}") != want:
            missed.append(name)
    return not missed, "every committed statement has found its row", f"these have not: {missed}"


_lab.main(story)
