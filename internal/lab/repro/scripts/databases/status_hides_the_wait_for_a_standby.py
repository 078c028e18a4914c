"""A listed standby is down, so a commit waits. The documents say that `sluice status` gives that host's place in the url. It shows no trouble at all.
--control: the standby stays up."""

import signal

import _shop
import database_lab

CONFIG = """
[records]
accounts = { service = "a", table = "accounts", key_columns = ["name"], columns = ["cents"] }
""" + _shop.add_tool("credit", "accounts", "cents")
SCHEMA = "CREATE TABLE accounts (name text PRIMARY KEY, cents bigint NOT NULL)"


def story(lab, control):
    client, db = _shop.start(lab, CONFIG, standby="async", a=SCHEMA)

    def credit(tx):
        return tx.call("credit", {"key": "ann", "n": 1}) and None

    assert _shop.attempt(client, "first", credit) == "committed"
    if not control:
        lab.kill(db.standby, number=signal.SIGINT)
    second = database_lab.Later(_shop.attempt, client, "second", credit, 120)
    right = database_lab.until(lambda: second.value == "committed" or "host 2" in lab.cli("status")[1], 45, 1)
    return (
        right,
        "a commit, or a status that names host 2",
        f"{second.value or 'no commit'}, and {lab.cli('status')[1]}",
    )


database_lab.main(story)
