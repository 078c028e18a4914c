"""Ann's and Bob's deposits commit, with a dump between them. The service "a" is renamed "ledger". Later the operator adds the service "analytics"
with the same url, to give reports a longer timeout, which may be refused. The dump is restored. The ledger has lost Bob's deposit, but it is not barred, and commits go on.
--control: the new service is named "reports", which sorts after "ledger"."""

import subprocess

import _shop
import database_lab

CONFIG = """
[records]
accounts = { service = "a", table = "accounts", key_columns = ["name"], columns = ["cents"] }
""" + _shop.add_tool("credit", "accounts", "cents")
SCHEMA = "CREATE TABLE accounts (name text PRIMARY KEY, cents bigint NOT NULL)"
SECOND = """
[services.{name}]
driver = "postgres"
url = "${{PG_A}}"
timeout = "60s"

[tools.total]
service = "{name}"
tier = "read"
request.sql = "SELECT sum(cents) FROM accounts"
"""


def story(lab, control):
    client, db = _shop.start(lab, CONFIG, a=SCHEMA)

    def deposit(name, patience=15):
        return _shop.attempt(client, name, lambda tx: tx.call("credit", {"key": name, "n": 1}) and None, patience)

    def apply(change, refusal=None):
        (lab.dir / "next.toml").write_text(change(lab.cli("config")[1]))
        applied, told = lab.cli("config", "apply", lab.dir / "next.toml")
        assert applied or refusal and refusal in told, told

    assert deposit("ann") == "committed"
    subprocess.run([database_lab.PGBIN / "pg_dump", "-Fc", "-f", lab.dir / "dump", db.url()], check=True)
    assert deposit("bob") == "committed"
    apply(lambda text: text.replace('service = "a"', 'service = "ledger"').replace("[services.a]", "[services.ledger]"))
    apply(lambda text: text + SECOND.format(name="reports" if control else "analytics"), "names the database of")

    subprocess.run([database_lab.PGBIN / "pg_restore", "--clean", "-1", "-d", db.url(), lab.dir / "dump"], check=True)
    database_lab.until(lambda: _shop.parked(lab), 3)
    told = deposit("cy", 2)
    has, listed = [name for (name,) in db.sql("SELECT name FROM accounts")], [p["workflow"] for p in _shop.parked(lab)]
    return (
        "bob" in listed and told != "committed",
        "Bob's deposit to be parked as lost, and nothing to commit meanwhile",
        f"the rows {has}, with {listed} parked; Cy's deposit: {told}",
    )


database_lab.main(story)
