"""A dump that has every commit is restored on a running server. Tables are loaded in the order of their names, so Sluice's own are back
while `wallets` is still empty. A deposit by SQL then commits and mails, and changes no row. The old balance is loaded afterwards, and nothing is parked.
(The dump arrives through a pipe that pauses before that table, as a large table or a slow link would make it.)
--control: the deposit follows the restore."""

import subprocess
import time

import _shop
import database_lab

CONFIG = """
[tools.deposit]
service = "a"
tier = "bufferable"
resources = ["wallets/{name}"]
request = { sql = "UPDATE wallets SET cents = cents + $2 WHERE name = $1", params = ["{name}", "{cents}"] }
"""
SCHEMA = "CREATE TABLE wallets (name text PRIMARY KEY, cents bigint NOT NULL); INSERT INTO wallets VALUES ('ann', 0)"


def story(lab, control):
    client, db = _shop.start(lab, CONFIG, a=SCHEMA)

    def deposit(cents):
        def run(tx):
            tx.call("deposit", {"name": "ann", "cents": cents}), tx.call("mail", {"key": str(cents)})

        return _shop.attempt(client, f"deposit-{cents}", run, 25)

    assert deposit(1) == "committed"
    dump = subprocess.check_output([database_lab.PGBIN / "pg_dump", "--clean", db.url()])
    cut = dump.index(b"COPY public.wallets")
    psql = [database_lab.PGBIN / "psql", "-Xq", "-v", "ON_ERROR_STOP=1", db.url()]
    with subprocess.Popen(psql, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, bufsize=0) as restore:
        restore.stdin.write(dump[:cut]), time.sleep(3)
        if not control:
            second = database_lab.Later(deposit, 500)
            print("during the restore:", second.get(4) or "waiting")
        restore.stdin.write(dump[cut:])
    assert restore.returncode == 0
    told = deposit(500) if control else second.get(30)
    later = deposit(30)
    time.sleep(3)
    due = 1 + 500 * (told == "committed") + 30 * (later == "committed")
    cents, parked = db.sql("SELECT cents FROM wallets")[0][0], [p["workflow"] for p in _shop.parked(lab)]
    return (
        cents == due or "deposit-500" in parked,
        f"{due} cents, or the deposit parked",
        f"{cents} cents, parked {parked}, mails {_shop.made(lab, 'mail')}; the deposit: {told}",
    )


database_lab.main(story)
