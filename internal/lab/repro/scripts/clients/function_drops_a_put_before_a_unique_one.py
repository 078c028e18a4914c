"""N84. A transactional function moves a truck to another dock, and gives its old dock away. Its commit is refused.

The records are in PostgreSQL, and a dock is UNIQUE. The function writes the first truck three times, and only the first
and the last of those are sent. So that truck is still at its old dock when the second one gets there.
--control makes the same writes outside a transactional function.
"""

import _rig
import psycopg
from launch import CONTROL

import sluice


def trial():
    url = _rig.postgres()
    app = sluice.App(_rig.dev("--records", url))
    trucks = app.records("trucks", dict[str, str])

    def shunt(tx) -> None:
        trucks.update(tx, "a", state="moving")
        trucks.update(tx, "b", state="called")
        trucks.update(tx, "a", dock="3")
        trucks.update(tx, "b", dock="1")
        trucks.update(tx, "a", state="parked")

    whole = app.transactional(shunt)
    app.run(lambda tx: [trucks.set(tx, "a", {"dock": "1"}), trucks.set(tx, "b", {"dock": "2"})])
    with psycopg.connect(url, autocommit=True) as database:
        database.execute("CREATE UNIQUE INDEX ON records_trucks ((value->>'dock'))")
    try:
        return "committed", app.run(shunt if CONTROL else whole) and "committed"
    except sluice.CommitRefusedError as error:
        return "committed", str(error)


_rig.main(trial)
