"""A SQL read names the record that it reads, which no statement is allowed to name.
A deposit makes it in a snapshot, another workflow adds 50, and the deposit's
statement sets the balance. It commits, and the 50 are lost.
--control: the read has the statement's resource instead."""

import _shop
import database_lab

SCHEMA = (
    "CREATE TABLE accounts (name text PRIMARY KEY, cents bigint NOT NULL); INSERT INTO accounts VALUES ('ann', 100);"
)
CONFIG = """
[records]
accounts = { service = "a", table = "accounts", key_columns = ["name"], columns = ["cents"] }

[tools.balance]
service = "a"
tier = "read"
resources = ["accounts/{key}"]
request = { sql = "SELECT cents FROM accounts WHERE name = $1", params = ["{key}"] }

[tools.credit]
records = "accounts"
op = "add"
key = "{key}"
field = "cents"
amount = "n"
schema.properties = { key.type = "string", n = { type = "integer", minimum = 1 } }

[tools.set_balance]
service = "a"
resources = ["money/{key}"]
request = { sql = "UPDATE accounts SET cents = $2 WHERE name = $1", params = ["{key}", "{n}"] }
"""


def story(lab, control):
    db, client = _shop.start(lab, SCHEMA, CONFIG.replace("accounts/", "money/") if control else CONFIG)

    def rival(tx):
        tx.call("credit", {"key": "ann", "n": 50})

    def deposit(tx):
        cents = tx.snapshot(lambda tx: tx.call("balance", {"key": "ann"}))["rows"][0]["cents"]
        database_lab.Later(lambda: client.run(rival, id="rival")).get(30)
        tx.call("set_balance", {"key": "ann", "n": cents + 10})

    (run := database_lab.Later(lambda: client.run(deposit, id="deposit"))).get(60)
    [(left,)], total = db.sql("SELECT cents FROM accounts"), 160 if run.value else 150
    return left == total, total, f"{left}; the deposit's error is {run.error}"


database_lab.main(story)
