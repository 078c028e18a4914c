"""Ann's and Bob's deposits commit, with a dump between them. The operator renames the service "a" to "ledger", and then changes its url in a
step of its own, as the guide says. The dump is restored. Bob's deposit is gone, nothing is parked, and commits go on.
--control: the url stays as it is."""

import subprocess

import _shop
import database_lab

CONFIG = """
[records]
accounts = { service = "a", table = "accounts", key_columns = ["name"], columns = ["cents"] }
""" + _shop.add_tool("credit", "accounts", "cents")
SCHEMA = "CREATE TABLE accounts (name text PRIMARY KEY, cents bigint NOT NULL)"


def story(lab, control):
    client, db = _shop.start(lab, CONFIG, a=SCHEMA)

    def deposit(name, patience=15):
        return _shop.attempt(client, name, lambda tx: tx.call("credit", {"key": name, "n": 1}) and None, patience)

    def apply(change):
        (lab.dir / "next.toml").write_text(change(lab.cli("config")[1]))
        applied, told = lab.cli("config", "apply", lab.dir / "next.toml")
        assert applied, told

    assert deposit("ann") == "committed"
    subprocess.run([database_lab.PGBIN / "pg_dump", "-Fc", "-f", lab.dir / "dump", db.url()], check=True)
    assert deposit("bob") == "committed"
    apply(lambda text: text.replace('service = "a"', 'service = "ledger"').replace("[services.a]", "[services.ledger]"))
    if not control:
        apply(lambda text: text.replace("${PG_A}", "${PG_A}&connect_timeout=5"))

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
