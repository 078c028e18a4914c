"""A deposit reads Ann's balance in a snapshot, and another workflow adds 50. The
deposit gets Ann's row of another table, for her address, and sets the balance
through a SQL function. It commits, and the 50 are lost.
--control: it does not get that row."""

import _shop
import database_lab

SCHEMA = """CREATE TABLE accounts (name text PRIMARY KEY, cents bigint NOT NULL); INSERT INTO accounts VALUES ('ann', 100);
CREATE TABLE customers (name text PRIMARY KEY, email text); INSERT INTO customers VALUES ('ann', 'ann@example.com');
CREATE FUNCTION set_balance(text, bigint) RETURNS void LANGUAGE sql AS 'UPDATE accounts SET cents = $2 WHERE name = $1';"""
CONFIG = """
[records]
customers = { service = "a", table = "customers", key_columns = ["name"], columns = ["email"] }

[tools.balance]
service = "a"
tier = "read"
resources = ["money/{key}"]
request = { sql = "SELECT cents FROM accounts WHERE name = $1", params = ["{key}"] }

[tools.credit]
service = "a"
resources = ["money/{key}"]
request = { sql = "UPDATE accounts SET cents = cents + $2 WHERE name = $1", params = ["{key}", "{n}"] }

[tools.set_balance]
service = "a"
resources = ["money/{key}"]
request = { sql = "SELECT set_balance($1, $2)", params = ["{key}", "{n}"] }
""" + _shop.record_tools("customers")


def story(lab, control):
    db, client = _shop.start(lab, SCHEMA, CONFIG)

    def rival(tx):
        tx.call("credit", {"key": "ann", "n": 50})

    def deposit(tx):
        cents = tx.snapshot(lambda tx: tx.call("balance", {"key": "ann"}))["rows"][0]["cents"]
        database_lab.Later(lambda: client.run(rival, id="rival")).get(30)
        if not control:
            tx.call("get_customers", {"key": "ann"})
        tx.call("set_balance", {"key": "ann", "n": cents + 10})

    (run := database_lab.Later(lambda: client.run(deposit, id="deposit"))).get(60)
    [(left,)], total = db.sql("SELECT cents FROM accounts"), 160 if run.value else 150
    return left == total, total, f"{left}; the deposit's error is {run.error}"


database_lab.main(story)
