"""A dump is taken before Sluice's first use of a database. Ann takes a seat by a statement. The schema is dropped, and the dump is restored.
Her sale is not named as lost, and no statement runs there any more.
--control: the dump has Sluice's tables."""

import subprocess
import time

import _shop
import database_lab

CONFIG = """
[tools.take_seat]
service = "a"
tier = "reversible"
undo_leaves_trace = false
resources = ["seats/{id}"]
request = { sql = "UPDATE seats SET owner = $2 WHERE id = $1 AND owner IS NULL", params = ["{id}", "{owner}"], min_rows = 1 }
undo = { sql = "UPDATE seats SET owner = NULL WHERE id = $1", params = ["{id}"] }
"""
SCHEMA = "CREATE TABLE seats (id text PRIMARY KEY, owner text); INSERT INTO seats VALUES ('1'), ('2'), ('3')"


def story(lab, control):
    client, db = _shop.start(lab, CONFIG, a=SCHEMA)

    def sell(owner, seat):
        return _shop.attempt(client, owner, lambda tx: tx.call("take_seat", {"id": seat, "owner": owner}) and None, 6)

    def dump(*flags):
        subprocess.run([database_lab.PGBIN / "pg_dump", "-Fc", "-f", lab.dir / "dump", *flags, db.url()], check=True)

    dump("-t", "seats")  # all that the database had before Sluice came
    assert sell("zed", "1") == "committed"
    if control:
        dump()
    assert sell("ann", "2") == "committed"
    time.sleep(2)
    db.sql("DROP SCHEMA public CASCADE; CREATE SCHEMA public")
    subprocess.run([database_lab.PGBIN / "pg_restore", "-d", db.url(), lab.dir / "dump"], check=True)
    bob = sell("bob", "3")
    lost = database_lab.until(lambda: [p["workflow"] for p in _shop.parked(lab) if p.get("lost")], 20, 0.5)
    status = [line for line in lab.cli("status")[1].splitlines() if "last failed" in line]
    return "ann" in lost, "Ann's sale parked as lost", f"lost {lost}; Bob: {bob}; the status says {status}"


database_lab.main(story)
