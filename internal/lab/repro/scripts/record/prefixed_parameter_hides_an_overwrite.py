"""A deposit reads a balance in a snapshot, and another workflow adds 50. The deposit's insert calls a function that
sets the balance. All three tools name customer/{key}, and pass "cus_{key}". It commits, and the 50 are lost.
--control: they pass "{key}"."""

import _shop
import database_lab

SCHEMA = """CREATE TABLE accounts (name text PRIMARY KEY, cents bigint NOT NULL); INSERT INTO accounts VALUES ('cus_ann', 100);
CREATE TABLE journal (name text, cents bigint);
CREATE FUNCTION set_balance(text, bigint) RETURNS bigint LANGUAGE sql AS 'UPDATE accounts SET cents = $2 WHERE name = $1 RETURNING cents';"""
CONFIG = """
[tools.balance]
service = "a"
tier = "read"
resources = ["customer/{key}"]
request = { sql = "SELECT cents FROM accounts WHERE name = $1", params = ["cus_{key}"] }

[tools.credit]
service = "a"
resources = ["customer/{key}"]
request = { sql = "UPDATE accounts SET cents = cents + $2 WHERE name = $1", params = ["cus_{key}", "{n}"] }

[tools.set_balance]
service = "a"
resources = ["customer/{key}"]
request = { sql = "INSERT INTO journal SELECT $1, set_balance($1, $2)", params = ["cus_{key}", "{n}"] }
"""


def story(lab, control):
    prefix = "" if control else "cus_"
    db, client = _shop.start(lab, SCHEMA.replace("cus_", prefix), CONFIG.replace("cus_", prefix))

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
