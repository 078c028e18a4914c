"""After `sluice recover`, a database that has lost confirmed commits goes
unnoticed, and the last pallet sells twice (D14e, B1, R3).

One disaster takes two replicas and the database's primary, whose standby lags
by one sale. The survivor has that sale as COMMITTED.
--control loses no replica: all three restart. --restore restores a backup from after the sale in place of recovering.
"""

import os
import shutil
import signal
import sys
import time

from _lab import NEW, TMP, Cluster, Postgres, Stub, begin, commit, log_of, main, parked, run, say, spawn, until
from launch import CONTROL, PG_BIN
from ports import free_port


def story():
    s, pg, spare = Stub(), Postgres(), free_port()
    pg.sql(
        "create table stock (key text primary key, n bigint not null); insert into stock values ('pallet', 1), ('crate', 9)"
    )
    c = Cluster(f'''
[services.db]
driver = "postgres"
url = "postgres://sluice@127.0.0.1:{pg.port},127.0.0.1:{spare}/postgres"
accept_lost_commits = true
[records.stock]
service = "db"
table = "stock"
key_columns = ["key"]
columns = ["n"]
[tools.take]
records = "stock"
op = "add"
key = "{{key}}"
field = "n"
amount = -1
min = 0
[services.email]
url = "{s.url}"
dedupe = "key"
key_lifetime = "24h"
done = "2xx"
[tools.mail]
service = "email"
never_refuses = true
schema.additionalProperties = true
resources = []
request.path = "/mail"
''')
    commit(c, "earlier", ("take", {"key": "crate"}))
    owner = os.stat(f"{TMP}/pg")
    user = dict(user=owner.st_uid, group=owner.st_gid) if os.getuid() == 0 else {}
    os.mkdir(f"{TMP}/standby", 0o700)
    os.chown(f"{TMP}/standby", owner.st_uid, owner.st_gid)
    assert not spawn(
        "standby", [f"{PG_BIN}/pg_basebackup", "-d", pg.url, "-D", f"{TMP}/standby", "-c", "fast", "-N"], **user
    ).wait(), log_of("standby")
    open(f"{TMP}/standby/standby.signal", "w").close()
    spawn(
        "standby",
        [
            f"{PG_BIN}/postgres",
            "-D",
            f"{TMP}/standby",
            "-p",
            str(spare),
            "-k",
            "",
            "-h",
            "127.0.0.1",
            "-c",
            "max_prepared_transactions=50",
            "-c",
            "max_connections=300",
        ],
        **user,
    ).stop_with = signal.SIGQUIT
    commit(c, "ada", ("take", {"key": "pallet"}), ("mail", {"to": "ada"}))
    until("ada's mail", lambda: s.applied)
    time.sleep(1)
    backup = c.backup()
    for n in c.nodes:
        n.kill()
    pg.p.send_signal(signal.SIGQUIT)
    pg.p.wait()
    pg.url = f"postgres://sluice@127.0.0.1:{spare}/postgres"
    until(
        "the promotion", lambda: run(f"{PG_BIN}/psql", pg.url, "-c", "select pg_promote()", check=False).returncode == 0
    )
    if "--restore" in sys.argv:
        c.restore(backup)
    else:
        if not CONTROL:
            for n in c.nodes[:2]:
                shutil.rmtree(n.data)
            print(
                run(
                    NEW,
                    "recover",
                    "--id",
                    3,
                    "--data",
                    c.nodes[2].data,
                    "--replicas",
                    "@" + c.roster(0),
                    "--accept-loss",
                ).text
            )
        for n in c.nodes:
            n.start()
        for n in c.nodes:
            n.wait()
        c.open()
    assert c.post("GetOutcome", workflow="ada")["state"] == "COMMITTED"
    listed = until("", lambda: parked(c), 15, must=False) or []
    say("replay:", c.cli("replay", "db", check=False).text)
    attempt, answers = begin(c, "bob", ("take", {"key": "pallet"}), ("mail", {"to": "bob"}))
    say("bob's take:", answers[0])
    if "REFUSED" not in str(answers[0]):
        say(c.post("Commit", workflow="bob", attempt=attempt, calls=2))
    time.sleep(1)
    buyers = [a["body"]["to"] for a in s.applied]
    return (
        buyers == ["ada"] and bool(listed),
        "ada's sale parked as lost, and one buyer of the one pallet",
        f"{len(listed)} parked, and the buyers {buyers}",
    )


main(story)
