"""Both servers of a url are lost. The operator makes a new primary at the same address, and restores the last dump into it.
By then the idle gateway has made its own tables there, with the row "primary at ...", which the dump has too. So pg_restore cannot load
sluice_progress, says so, and loads all else. Sluice names even the dump's deposit as lost, and the replay makes it a second time.
--control: the gateway is stopped until the restore is over."""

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

    def deposit(n):
        return _shop.attempt(client, f"deposit-{n}", lambda tx: tx.call("credit", {"key": "ann", "n": n}) and None)

    url, dump = db.url("", [db.primary]), lab.dir / "dump"
    assert deposit(500) == "committed"
    subprocess.run([database_lab.PGBIN / "pg_dump", "-Fc", "-f", dump, url], check=True)
    assert deposit(30) == "committed"

    if control:
        lab.kill("g1", number=signal.SIGTERM)
    lab.kill(*db.hosts, number=signal.SIGQUIT)
    db = database_lab.Postgres(lab, "a", "", "async")
    time.sleep(4)
    restore = subprocess.run([database_lab.PGBIN / "pg_restore", "-d", url, dump], capture_output=True, text=True)
    print(*[line for line in restore.stderr.splitlines() if "COPY failed" in line or "DETAIL" in line], sep="\n")
    lab.start("g1")
    assert database_lab.until(lambda: "failed" not in lab.ask("GetStatus"), 30)
    assert database_lab.until(lambda: _shop.parked(lab), 20)
    lost = [p["workflow"] for p in _shop.parked(lab)]
    said = lab.cli("replay", "a")[1]
    cents = db.sql("SELECT cents FROM accounts")[0][0]
    return (
        cents == 530 or (cents == 500 and bool(_shop.parked(lab))),
        "530 cents, or 500 and a replay that stops",
        f"{cents} cents; named as lost: {lost}; the replay said: {said}",
    )


database_lab.main(story)
