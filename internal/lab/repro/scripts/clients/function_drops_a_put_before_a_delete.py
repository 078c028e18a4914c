"""N84. A transactional function moves a line to another order, and deletes the old order. Its commit is always refused.

The records are in PostgreSQL. A line refers to its order, and a scan to its line, each ON DELETE CASCADE. The function
writes the line three times, and only the first and the last of those are sent. So the line is still in the old order
when that is deleted. The cascade takes the line, and the commit is refused as if a trigger had changed that.
--control makes the same writes outside a transactional function.
"""

import _rig
import psycopg
from launch import CONTROL

import sluice


def trial():
    url = _rig.postgres()
    app = sluice.App(_rig.dev("--records", url))
    orders, lines, scans = (app.records(name, dict[str, str]) for name in ("orders", "lines", "scans"))

    def merge(tx) -> None:
        lines.update(tx, "l", state="held")
        orders.update(tx, "new", state="merged")
        lines.update(tx, "l", parent="new")
        orders.discard(tx, "old")
        lines.update(tx, "l", state="ready")

    def fill(tx) -> None:
        orders.set(tx, "old", {"state": "open"})
        orders.set(tx, "new", {"state": "open"})
        lines.set(tx, "l", {"parent": "old", "state": "open"})
        scans.set(tx, "s", {"parent": "l"})

    whole = app.transactional(merge)
    app.run(fill)
    with psycopg.connect(url, autocommit=True) as database:
        for table, parent in ("lines", "orders"), ("scans", "lines"):
            database.execute(
                f"ALTER TABLE records_{table} ADD parent text GENERATED ALWAYS AS (value->>'parent') STORED "
                f"REFERENCES records_{parent} ON DELETE CASCADE"
            )
    try:
        app.run(merge if CONTROL else whole)
    except sluice.CommitRefusedError as error:
        return "a commit", str(error)
    return {"s": {"parent": "l"}}, app.run(lambda tx: scans.find(tx)).value


_rig.main(trial)
