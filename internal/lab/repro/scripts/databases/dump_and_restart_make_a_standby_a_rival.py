"""The role may not call pg_control_system(). After a failover, a dump from before it is restored and replayed. Later the primary restarts while
its standby is down, and dies. The standby, which has every confirmed commit, is promoted. No gateway moves to it.
--control: no dump is restored."""

import signal
import subprocess
import time

import _shop
import database_lab

import sluice

CONFIG = """
[records]
accounts = { service = "a", table = "accounts", key_columns = ["name"], columns = ["cents"] }
""" + _shop.add_tool("credit", "accounts", "cents")
SCHEMA = """CREATE TABLE accounts (name text PRIMARY KEY, cents bigint NOT NULL);
CREATE ROLE app LOGIN; GRANT ALL ON accounts TO app; GRANT CREATE ON SCHEMA public TO app;"""


def story(lab, control):
    db = database_lab.Postgres(lab, "a", SCHEMA + "REVOKE EXECUTE ON FUNCTION pg_control_system() FROM PUBLIC", "async")
    lab.write_config(CONFIG + f'[services.a]\ndriver = "postgres"\nurl = "{db.url().replace("postgres@", "app@")}"\n')
    lab.cluster()
    client = sluice.Client(lab.addr("g1"))

    def deposit(id):
        return _shop.attempt(client, id, lambda tx: tx.call("credit", {"key": "ann", "n": 1}) and None, 25)

    def tool(name, *args):
        subprocess.run([database_lab.PGBIN / name, "-d", db.url("", [db.primary]), *args], check=True)

    assert deposit("first") == "committed"
    tool("pg_dump", "-Fc", "-f", lab.dir / "dump")
    lab.kill(db.primary, number=signal.SIGQUIT), db.promote(), db.make_standby()
    assert deposit("second") == "committed"
    if not control:
        tool("pg_restore", "--clean", "-1", lab.dir / "dump")
        assert database_lab.until(lambda: _shop.parked(lab), 20) and lab.cli("replay", "a")[0]
    assert deposit("third") == "committed"

    lab.kill(db.standby, number=signal.SIGINT)
    lab.kill(db.primary, number=signal.SIGINT), lab.start(db.primary), db.wait(), time.sleep(4)
    lab.kill(db.primary, number=signal.SIGQUIT), lab.start(db.standby)
    assert database_lab.until(lambda: db.tries("SELECT 1", db.standby), 20)
    db.promote()
    told = deposit("fourth")
    status = [line for line in lab.cli("status")[1].splitlines() if "last failed" in line]
    return told == "committed", "a commit on the promoted standby", f"{told}; the status says {status}"


database_lab.main(story)
