"""A snapshot finds a full table empty, and commits, if another program rewrites or reloads that table meanwhile.

The table has the same three rows in every committed state. With --control it is
reloaded with DELETE, and altered with no rewrite.
"""

import threading

import _lab

ROWS = "INSERT INTO invoices VALUES ('a', 100), ('b', 200), ('c', 300)"


def test(lab):
    pg = _lab.Postgres(lab)
    pg.sql("CREATE TABLE invoices (id text PRIMARY KEY, cents int NOT NULL); " + ROWS)
    lab.configure(f"""
services.db = {{ driver = "postgres", url = "{pg.url}" }}
records.invoices = {{ service = "db", table = "invoices", key_columns = ["id"], columns = ["cents"] }}
tools.invoice = {{ records = "invoices", op = "get", key = "{{id}}" }}
tools.total = {{ service = "db", tier = "read", resources = ["invoices"], isolation = "snapshot", request.sql = "SELECT coalesce(sum(cents), 0) AS total FROM invoices" }}
""")
    client = lab.cluster()
    changes = {
        "a reload": f"BEGIN; {'DELETE FROM' if lab.control else 'TRUNCATE'} invoices; {ROWS}; COMMIT",
        "a migration": "ALTER TABLE invoices " + ("ADD note text" if lab.control else "ALTER cents TYPE bigint"),
    }
    expected, got = [600, 600, {"cents": 200}], {}
    for name, change in changes.items():
        other = threading.Thread(target=pg.sql, args=[change])

        def reads(tx):
            first = tx.call("total", {})["rows"][0]["total"]
            if other.ident is None:
                other.start()
                other.join(2)  # it may rightly be made to wait for the snapshot
            return [first, tx.call("total", {"again": True})["rows"][0]["total"], tx.call("invoice", {"id": "b"})]

        got[name] = client.run(lambda tx: tx.snapshot(reads), id=name.split()[1]).value
        other.join()

    # One call is enough, if it is made while a reload is under way.
    other = threading.Thread(target=pg.sql, args=[changes["a reload"].replace("COMMIT", "SELECT pg_sleep(3); COMMIT")])
    other.start()
    assert _lab.until(lambda: pg.sql("SELECT 1 FROM pg_stat_activity WHERE wait_event = 'PgSleep'"), 5)
    alone = client.run(lambda tx: tx.call("total", {})["rows"][0]["total"], id="one-call").value
    other.join()
    right = alone == 600 and all(seen == expected for seen in got.values())
    return (
        right,
        f"{expected} (the total, the total again, invoice b) from each snapshot, and 600 from one call",
        f"{got}, and {alone} from one call",
    )


_lab.main(test)
