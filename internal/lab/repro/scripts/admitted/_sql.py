"""SQL tools of the service a, and a table of accounts."""

import json

import _shop

ACCOUNTS = """CREATE TABLE accounts (name text PRIMARY KEY, cents bigint NOT NULL, state text NOT NULL DEFAULT 'open');
INSERT INTO accounts VALUES ('ann', 100), ('bob', 100), ('cy', 100);"""
RECORDS = """
[records]
accounts = { service = "a", table = "accounts", key_columns = ["name"], columns = ["cents", "state"] }
""" + _shop.record_tools("accounts")


def tool(name, sql, params, *resources, tier="bufferable"):
    holes = json.dumps(["{%s}" % p for p in params.split()])
    return f"""
[tools.{name}]
service = "a"
tier = "{tier}"
resources = {json.dumps(resources)}
request = {{ sql = {json.dumps(sql)}, params = {holes} }}
"""


def read(*args):
    return tool(*args, tier="read")


def get(tx, name="ann"):
    return tx.call("get_accounts", {"key": name})["cents"]


def put(tx, cents):
    tx.call("put_accounts", {"key": "ann", "value": {"cents": cents, "state": "open"}})


def reads(tool):
    return lambda tx: tx.call(tool, {"name": "ann"})["rows"][0]["cents"]


def writes(tool):
    return lambda tx, cents: tx.call(tool, {"name": "ann", "cents": cents})
