"""Reports take every connection that a standby allows, and more of them keep trying. The standby has all of the log, and the gateway has a
sound connection to it. The gateway gives that up because it cannot open a second one. A report takes the slot, and nothing commits any more.
--control: the reports leave ten slots free."""

import time

import _shop
import database_lab
import psycopg

import sluice

CONFIG = """
[records]
accounts = { service = "a", table = "accounts", key_columns = ["name"], columns = ["cents"] }
""" + _shop.add_tool("credit", "accounts", "cents")
SCHEMA = """CREATE TABLE accounts (name text PRIMARY KEY, cents bigint NOT NULL);
CREATE ROLE app LOGIN; GRANT ALL ON accounts TO app; GRANT CREATE ON SCHEMA public TO app;"""


def story(lab, control):
    db = database_lab.Postgres(lab, "a", SCHEMA + "CREATE ROLE reports LOGIN", "async")
    lab.write_config(CONFIG + f'[services.a]\ndriver = "postgres"\nurl = "{db.url().replace("postgres@", "app@")}"\n')
    lab.cluster()
    client, reports, refusals = sluice.Client(lab.addr("g1")), [], []

    def deposit(id):
        return _shop.attempt(client, id, lambda tx: tx.call("credit", {"key": "ann", "n": 1}) and None, 10)

    def enough():
        return control and len(reports) >= 183

    def connect_reports():
        while not lab.over and not enough():
            try:
                reports.append(psycopg.connect(db.url("", [db.standby]).replace("postgres@", "reports@")))
            except psycopg.OperationalError as refusal:
                refusals.append(refusal), time.sleep(0.05)

    assert deposit("first") == "committed"
    for _ in range(4):
        database_lab.Later(connect_reports)
    assert database_lab.until(lambda: refusals or enough(), 60)
    time.sleep(8)
    told = deposit("second")
    caught_up = db.sql("SELECT flush_lsn = pg_current_wal_flush_lsn() FROM pg_stat_replication")[0][0]
    return told == "committed", "a commit", f"{told}; the standby has all of the log: {caught_up}"


database_lab.main(story)
