"""A workflow puts a balance of 3, and then lists the account's columns as rows, with
the usual LATERAL (VALUES ...). It commits, and mails the old balance of 100.
--control: the read lists them with UNION ALL."""

import _shop
import database_lab

SCHEMA = """CREATE TABLE accounts (name text PRIMARY KEY, cents bigint NOT NULL, bonus bigint NOT NULL DEFAULT 0);
INSERT INTO accounts VALUES ('ann', 100);"""
CONFIG = """
[records]
accounts = { service = "a", table = "accounts", key_columns = ["name"], columns = ["cents"] }

[tools.with_values]
service = "a"
tier = "read"
resources = ["money/{key}"]
request = { sql = "SELECT kind, amount FROM accounts CROSS JOIN LATERAL (VALUES ('cash', cents), ('bonus', bonus)) v (kind, amount) WHERE name = $1 ORDER BY kind", params = ["{key}"] }

[tools.with_union]
service = "a"
tier = "read"
resources = ["money/{key}"]
request = { sql = "SELECT 'cash' AS kind, cents AS amount FROM accounts WHERE name = $1 UNION ALL SELECT 'bonus', bonus FROM accounts WHERE name = $1 ORDER BY kind", params = ["{key}"] }
""" + _shop.record_tools("accounts")


def story(lab, control):
    db, client = _shop.start(lab, SCHEMA, CONFIG)

    def spend(tx):
        tx.call("put_accounts", {"key": "ann", "value": {"cents": 3}})
        rows = tx.call("with_union" if control else "with_values", {"key": "ann"})["rows"]
        total = sum(row["amount"] for row in rows)
        tx.call("mail", {"key": f"you have {total}"})
        return total

    (run := database_lab.Later(lambda: client.run(spend, id="spend").value)).get(60)
    [(left,)] = db.sql("SELECT cents FROM accounts")
    return (
        (run.value, left) in [(3, 3), (None, 100)],
        "a commit that has read 3, or none",
        f"a total of {run.value} beside a balance of {left}; the error is {run.error}",
    )


database_lab.main(story)
