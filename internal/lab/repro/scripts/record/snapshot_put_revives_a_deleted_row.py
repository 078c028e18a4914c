"""A deposit reads a balance of 100 by SQL in a snapshot. Another workflow pays the
100 out and deletes the account. The deposit then puts 110, and commits.
--control: the other workflow leaves the row, with 0."""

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
resources = ["money/{key}"]
request = { sql = "SELECT cents FROM accounts WHERE name = $1", params = ["{key}"] }

[tools.close]
service = "a"
resources = ["money/{key}"]
request = { sql = "DELETE FROM accounts WHERE name = $1", params = ["{key}"] }

[tools.empty]
service = "a"
resources = ["money/{key}"]
request = { sql = "UPDATE accounts SET cents = 0 WHERE name = $1", params = ["{key}"] }
""" + _shop.record_tools("accounts")


def story(lab, control):
    db, client = _shop.start(lab, SCHEMA, CONFIG)

    def balance(tx):
        return sum(row["cents"] for row in tx.call("balance", {"key": "ann"})["rows"])

    def pay_out(tx):
        cents = balance(tx)
        tx.call("empty" if control else "close", {"key": "ann"})
        return cents

    def deposit(tx):
        cents = tx.snapshot(balance)
        database_lab.Later(lambda: client.run(pay_out, id="pay-out")).get(30)
        tx.call("put_accounts", {"key": "ann", "value": {"cents": cents + 10}})

    (run := database_lab.Later(lambda: client.run(deposit, id="deposit"))).get(60)
    paid, left = client.run(pay_out, id="pay-out").value, sum(n for (n,) in db.sql("SELECT cents FROM accounts"))
    total = 110 if run.value else 100
    return (
        paid + left == total,
        f"{total} in all",
        f"{paid} paid out and {left} left; the deposit's error is {run.error}",
    )


database_lab.main(story)
