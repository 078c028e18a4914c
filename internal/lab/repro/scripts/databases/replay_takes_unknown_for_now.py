"""A lost commit has put the enum value "unknown" in an array. A plain `sluice replay` stops there, and says that it "may get another time".
--control: the value is "ok"."""

import subprocess

import _shop
import database_lab

CONFIG = """
[records]
parcels = { service = "a", table = "parcels", key_columns = ["id"], columns = ["scans"] }
""" + _shop.record_tools("parcels")
SCHEMA = "CREATE TYPE scan AS ENUM ('ok', 'unknown'); CREATE TABLE parcels (id text PRIMARY KEY, scans scan[])"


def story(lab, control):
    client, db = _shop.start(lab, CONFIG, a=SCHEMA)

    def put(id, scan):
        arguments = {"key": id, "value": {"scans": [scan]}}
        assert _shop.attempt(client, id, lambda tx: tx.call("put_parcels", arguments) and None) == "committed"

    put("1", "ok")
    subprocess.run([database_lab.PGBIN / "pg_dump", "-Fc", "-f", lab.dir / "dump", db.url()], check=True)
    put("2", "ok" if control else "unknown")
    subprocess.run([database_lab.PGBIN / "pg_restore", "--clean", "-d", db.url(), lab.dir / "dump"], check=True)
    assert database_lab.until(lambda: _shop.parked(lab), 20)
    done, said = lab.cli("replay", "a")
    return done and len(db.sql("TABLE parcels")) == 2, "both parcels after a plain replay", said


database_lab.main(story)
