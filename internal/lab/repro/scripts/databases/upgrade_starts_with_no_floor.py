"""Ann takes a seat under 0.3.0, and the cluster is upgraded and `upgrade finish` succeeds. A dump from before her sale is then restored on the running server.
Nothing is parked, and Bob gets her seat and his mail.
--control: Ann takes her seat after the upgrade."""

import signal
import subprocess
import time

import _shop
import database_lab
import launch

RELEASE = "ae0300e5"
CONFIG = """
[tools.take_seat]
service = "a"
tier = "reversible"
undo_leaves_trace = false
resources = ["seats/{id}"]
request = { sql = "UPDATE seats SET owner = $2 WHERE id = $1 AND owner IS NULL", params = ["{id}", "{owner}"], min_rows = 1 }
undo = { sql = "UPDATE seats SET owner = NULL WHERE id = $1", params = ["{id}"] }
"""
SCHEMA = "CREATE TABLE seats (id text PRIMARY KEY, owner text); INSERT INTO seats VALUES ('1'), ('2')"


def build_release(to):
    to.mkdir()
    source = subprocess.check_output(["git", "-C", launch.CHECKOUT, "archive", RELEASE])
    subprocess.run(["tar", "-x", "-C", to], input=source, check=True)
    subprocess.run(
        ["go", "build", "-trimpath", "-buildvcs=false", "-o", "bin/sluice", "./cmd/sluice"], cwd=to, check=True
    )
    return str(to / "bin/sluice")


def story(lab, control):
    lab.binary = build_release(lab.dir / "release")
    client, db = _shop.start(lab, CONFIG, a=SCHEMA)

    def sell(owner, seat):
        def run(tx):
            tx.call("take_seat", {"id": seat, "owner": owner}), tx.call("mail", {"key": f"{owner} has {seat}"})

        return _shop.attempt(client, owner, run, 8)

    def upgrade():
        lab.binary = launch.SLUICE
        for name in "r1", "r2", "r3", "g1":
            lab.kill(name, number=signal.SIGTERM)
            lab.commands[name][0][0] = lab.binary
            lab.start(name), time.sleep(2)
        assert database_lab.until(lambda: lab.cli("upgrade", "finish")[0], 30, 1)

    assert sell("zed", "1") == "committed"
    subprocess.run([database_lab.PGBIN / "pg_dump", "-Fc", "-f", lab.dir / "dump", db.url()], check=True)
    if control:
        upgrade()
    assert sell("ann", "2") == "committed"
    if not control:
        upgrade()
    time.sleep(3)
    subprocess.run([database_lab.PGBIN / "pg_restore", "--clean", "-d", db.url(), lab.dir / "dump"], check=True)
    time.sleep(4)
    bob = sell("bob", "2")
    time.sleep(3)
    lost = [p["workflow"] for p in _shop.parked(lab) if p["lost"]]
    return (
        bob != "committed" and lost == ["ann"],
        "Ann's sale parked as lost, and no sale to Bob",
        f"lost {lost}, mails {_shop.made(lab, 'mail')}, Bob: {bob}",
    )


database_lab.main(story)
