"""A restored dump lacks a credit to Ann. Another program then closes her account by deleting its row.
A plain `sluice replay`, which is to overwrite nothing newer, makes the row again and reports success.
--control: nobody deletes the row."""

import subprocess

import _shop
import database_lab

CONFIG = """
[records]
accounts = { service = "a", table = "accounts", key_columns = ["name"], columns = ["cents"] }
""" + _shop.add_tool("credit", "accounts", "cents")
SCHEMA = (
    "CREATE TABLE accounts (name text PRIMARY KEY, cents bigint NOT NULL); INSERT INTO accounts VALUES ('ann', 900)"
)


def story(lab, control):
    client, db = _shop.start(lab, CONFIG, a=SCHEMA)

    def credit(n):
        return _shop.attempt(client, f"credit-{n}", lambda tx: tx.call("credit", {"key": "ann", "n": n}) and None)

    assert credit(1) == "committed"
    subprocess.run([database_lab.PGBIN / "pg_dump", "-Fc", "-f", lab.dir / "dump", db.url()], check=True)
    assert credit(30) == "committed"
    subprocess.run([database_lab.PGBIN / "pg_restore", "--clean", "-d", db.url(), lab.dir / "dump"], check=True)
    assert database_lab.until(lambda: _shop.parked(lab), 20)
    if not control:
        db.sql("DELETE FROM accounts")
    said = lab.cli("replay", "a")[1]
    rows, due = db.sql("TABLE accounts"), [("ann", 931)] * control
    return rows == due, f"the rows {due}", f"{rows}; the replay said: {said}"


database_lab.main(story)
