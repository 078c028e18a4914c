"""A primary answers "busy" to a deposit, and crashes before its synchronous
standby or Sluice has heard that. The promoted standby
accepts the deposit under the same number, and a second one. Then it is lost,
and the operator goes back to the old primary, as
docs/services.md says. Sluice names and replays only the second deposit. The first is confirmed, mailed and gone.
--control: no other program held the row, so the old primary had accepted the deposit too."""

import signal
import time

import _shop
import database_lab

CONFIG = """
[records]
accounts = { service = "a", table = "accounts", key_columns = ["name"], columns = ["cents"] }
""" + _shop.add_tool("credit", "accounts", "cents")


def story(lab, control):
    lab.network()
    client, db = _shop.start(
        lab, CONFIG, standby="sync", a="CREATE TABLE accounts (name text PRIMARY KEY, cents bigint NOT NULL)"
    )

    def deposit(n):
        return _shop.attempt(
            client,
            f"deposit-{n}",
            lambda tx: [tx.call("credit", {"key": "ann", "n": n}), tx.call("mail", {"key": str(n)})] and None,
            40,
        )

    assert deposit(1) == "committed"
    old, other = db.primary, db.connect()
    if not control:
        other.execute("BEGIN; SELECT FROM accounts FOR UPDATE")
    lab.cut("wal", [old], [db.standby])
    first = database_lab.Later(deposit, 500)
    assert database_lab.until(lambda: db.sql("SELECT 1 FROM pg_stat_activity WHERE wait_event = 'SyncRep'"), 10, 0.02)
    lab.kill(old, number=signal.SIGQUIT), db.promote()
    assert first.get(45) == deposit(30) == "committed"

    lab.kill(db.primary, number=signal.SIGQUIT)
    db.primary = old
    lab.start(old), db.wait()
    db.sql("ALTER SYSTEM RESET synchronous_standby_names"), db.sql("SELECT pg_reload_conf()")
    lab.write_config((lab.dir / "sluice.toml").read_text().replace("${PG_A}", db.url("", [old])))
    applied, said = lab.cli("config", "apply", lab.dir / "sluice.toml")
    assert applied, said
    assert database_lab.until(lambda: _shop.parked(lab), 20)
    time.sleep(2)
    print("parked:", [p["workflow"] for p in _shop.parked(lab)], lab.cli("replay", "a")[1].splitlines()[0])
    cents = db.sql("SELECT cents FROM accounts")[0][0]
    return (
        cents == 531 or bool(_shop.parked(lab)),
        "531 cents, or the deposit parked",
        f"{cents} cents, {len(_shop.parked(lab))} parked, mails {_shop.made(lab, 'mail')}",
    )


database_lab.main(story)
