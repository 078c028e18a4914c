"""A workflow credits an account with UPDATE ... RETURNING a.name, a.cents, and then reads any one name of its team.
The credit changes no name and no team, yet the read is refused.
--control: RETURNING name, cents."""

import _shop
import database_lab

SCHEMA = """CREATE TABLE accounts (name text PRIMARY KEY, team text, cents bigint);
INSERT INTO accounts VALUES ('ann', 'red', 100), ('bob', 'red', 100);"""
CONFIG = """
[tools.credit]
service = "a"
resources = ["money/{key}"]
request = { sql = "UPDATE accounts a SET cents = cents + 1 WHERE name = $1 RETURNING a.name, a.cents", params = ["{key}"] }

[tools.any_member]
service = "a"
tier = "read"
resources = ["team/{key}"]
request = { sql = "SELECT name FROM accounts WHERE team = $1 LIMIT 1", params = ["{key}"] }
"""


def story(lab, control):
    db, client = _shop.start(lab, SCHEMA, CONFIG.replace("a.name, a.cents", "name, cents") if control else CONFIG)

    def reward(tx):
        tx.call("credit", {"key": "ann"})
        tx.call("any_member", {"key": "red"})

    (run := database_lab.Later(lambda: client.run(reward, id="reward"))).get(30)
    [(cents,)] = db.sql("SELECT cents FROM accounts WHERE name = 'ann'")
    return cents == 101, 101, f"{cents}; the error is {run.error}"


database_lab.main(story)
