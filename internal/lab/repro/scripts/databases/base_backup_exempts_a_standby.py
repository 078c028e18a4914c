"""After a failover the operator takes a base backup of the new primary, and the old one rejoins as its standby. Later both are stopped, and
the primary is restored from that backup. The gateway runs throughout. The backup still says that the standby is an old primary, so
a deposit is confirmed without it, and the next failover loses that.
--control: the backup is taken after the old primary has rejoined."""

import shutil
import signal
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

    def back_up():
        db.tool("pg_basebackup", "-N", "-c", "fast", "-d", db.url("", [db.primary]), "-D", db.folder("backup"))

    assert deposit("ann") == "committed"
    lab.kill(db.primary, number=signal.SIGQUIT), db.promote()
    assert deposit("bob") == "committed"
    back_up(), db.make_standby(), time.sleep(3)
    if control:
        back_up()
    assert deposit("cy") == "committed"

    lab.kill(db.standby, db.primary, number=signal.SIGINT)
    shutil.rmtree(lab.dir / db.primary), (lab.dir / "backup").rename(lab.dir / db.primary)
    lab.start(db.primary), db.wait()
    database_lab.until(lambda: _shop.parked(lab), 8)
    replayed = lab.cli("replay", "a", patience=6)[1]
    told = deposit("di", 4)

    lab.kill(db.primary, number=signal.SIGQUIT), lab.start(db.standby)
    assert database_lab.until(lambda: db.tries("SELECT 1", db.standby), 20)
    db.promote()
    has = sorted(name for (name,) in db.sql("SELECT name FROM accounts"))
    return (
        told != "committed" or "di" in has,
        "no commit to be confirmed that the listed standby lacks",
        f"the replay: {replayed}; Di's deposit: {told}; the promoted standby has {has}",
    )


database_lab.main(story)
