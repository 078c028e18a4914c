"""A role has the documented privileges, on a server that keeps pg_control_system() from ordinary roles. The primary restarts while its
standby is down, and then dies for good. The standby, which has every confirmed commit, is promoted. No gateway ever moves to it.
--control: the role may call that function."""

import signal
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
    revoke = "" if control else "REVOKE EXECUTE ON FUNCTION pg_control_system() FROM PUBLIC"
    db = database_lab.Postgres(lab, "a", SCHEMA + revoke, "async")
    lab.write_config(CONFIG + f'[services.a]\ndriver = "postgres"\nurl = "{db.url().replace("postgres@", "app@")}"\n')
    lab.cluster()
    client = sluice.Client(lab.addr("g1"))

    def deposit(id):
        return _shop.attempt(client, id, lambda tx: tx.call("credit", {"key": "ann", "n": 1}) and None, 25)

    assert deposit("first") == "committed"
    lab.kill(db.standby, number=signal.SIGINT)
    lab.kill(db.primary, number=signal.SIGINT), lab.start(db.primary), db.wait(), time.sleep(4)
    lab.kill(db.primary, number=signal.SIGQUIT), lab.start(db.standby)
    assert database_lab.until(lambda: db.tries("SELECT 1", db.standby), 20)
    db.promote()
    told = deposit("second")
    status = [line for line in lab.cli("status")[1].splitlines() if "last failed" in line]
    return told == "committed", "a commit on the promoted standby", f"{told}; the status says {status}"


database_lab.main(story)
