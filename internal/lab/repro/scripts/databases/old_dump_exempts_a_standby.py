"""A dump is taken. After a failover the old primary rejoins as the standby. The operator stops the gateway and restores the dump, which says
that this standby is the primary. The standby is down when the gateway starts. A deposit is confirmed without it, and the next failover loses that.
--control: the dump is taken after the old primary has rejoined."""

import signal
import subprocess
import time

import _shop
import database_lab

CONFIG = """
[records]
accounts = { service = "a", table = "accounts", key_columns = ["name"], columns = ["cents"] }
""" + _shop.add_tool("credit", "accounts", "cents")
SCHEMA = "CREATE TABLE accounts (name text PRIMARY KEY, cents bigint NOT NULL)"


def story(lab, control):
    client, db = _shop.start(lab, CONFIG, standby="async", a=SCHEMA)

    def deposit(name, patience=20):
        return _shop.attempt(client, name, lambda tx: tx.call("credit", {"key": name, "n": 1}) and None, patience)

    def tool(name, *args):
        subprocess.run([database_lab.PGBIN / name, "-d", db.url("", [db.primary]), *args], check=True)

    assert deposit("ann") == "committed"
    tool("pg_dump", "-Fc", "-f", lab.dir / "dump")
    lab.kill(db.primary, number=signal.SIGQUIT), db.promote(), db.make_standby()
    assert deposit("bob") == "committed"
    time.sleep(3)
    if control:
        tool("pg_dump", "-Fc", "-f", lab.dir / "dump")
    assert deposit("cy") == "committed"

    lab.kill("g1", number=signal.SIGTERM)
    tool("pg_restore", "--clean", lab.dir / "dump"), time.sleep(1)
    lab.kill(db.standby, number=signal.SIGINT), lab.start("g1")
    assert database_lab.until(lambda: "failed" not in lab.ask("GetStatus"), 30)
    database_lab.until(lambda: _shop.parked(lab), 8)
    lab.cli("replay", "a", patience=8)
    told = deposit("di", 6)

    lab.kill(db.primary, number=signal.SIGQUIT), lab.start(db.standby)
    assert database_lab.until(lambda: db.tries("SELECT 1", db.standby), 20)
    db.promote()
    has = sorted(name for (name,) in db.sql("SELECT name FROM accounts"))
    return (
        told != "committed" or "di" in has,
        "no commit to be confirmed that the listed standby lacks",
        f"Di's deposit: {told}; the promoted standby has {has}",
    )


database_lab.main(story)
