"""One workflow, alone, opens an account with a bufferable statement and credits
it with a record tool. The credit fails for good
with "there is no record", although in call order there is one.
--control: the other column has a default, so the call is not vetted against the missing row."""

import _shop
import database_lab

CONFIG = """
[records]
accounts = { service = "a", table = "accounts", key_columns = ["name"], columns = ["cents"] }

[tools.open_account]
service = "a"
resources = ["openings/{key}"]
request = { sql = "INSERT INTO accounts VALUES ($1, 10, 'EUR')", params = ["{key}"] }
""" + _shop.add_tool("credit", "accounts", "cents")


def story(lab, control):
    default = "DEFAULT 'USD'" if control else ""
    client, db = _shop.start(
        lab,
        CONFIG,
        a=f"CREATE TABLE accounts (name text PRIMARY KEY, cents bigint NOT NULL, currency text NOT NULL {default})",
    )
    ended = _shop.attempt(
        client,
        "open",
        lambda tx: [tx.call("open_account", {"key": "ann"}), tx.call("credit", {"key": "ann", "n": 5})] and None,
    )
    rows = db.sql("TABLE accounts")
    return rows == [("ann", 15, "EUR")], "an account of 15 EUR cents", f"{rows}; {ended}"


database_lab.main(story)
