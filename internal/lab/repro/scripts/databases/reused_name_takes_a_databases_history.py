"""Ann's and Bob's deposits commit, with a dump between them. The service "a" is renamed "ledger". A later file adds a new database as "a".
That is barred at once for having lost both deposits, which are safe in the ledger. The operator gives up these false losses.
When the ledger's dump is restored, Bob's deposit is gone with nothing parked.
--control: the new database gets a name that was never used."""

import subprocess

import _shop
import database_lab

CONFIG = """
[records]
accounts = { service = "a", table = "accounts", key_columns = ["name"], columns = ["cents"] }
""" + _shop.add_tool("credit", "accounts", "cents")
SCHEMA = "CREATE TABLE accounts (name text PRIMARY KEY, cents bigint NOT NULL)"
NEW = """
[services.{name}]
driver = "postgres"
url = "{url}"

[tools.visit]
service = "{name}"
tier = "bufferable"
resources = ["visits/{{who}}"]
request = {{ sql = "INSERT INTO visits VALUES ($1)", params = ["{{who}}"] }}
"""


def story(lab, control):
    client, db = _shop.start(lab, CONFIG, a=SCHEMA)
    new = database_lab.Postgres(lab, "new", "CREATE TABLE visits (who text)")

    def deposit(name):
        told = _shop.attempt(client, name, lambda tx: tx.call("credit", {"key": name, "n": 1}) and None)
        assert told == "committed", told

    def apply(change):
        (lab.dir / "next.toml").write_text(change(lab.cli("config")[1]))
        return lab.cli("config", "apply", lab.dir / "next.toml")

    def rename(text):
        return text.replace('service = "a"', 'service = "ledger"').replace("[services.a]", "[services.ledger]")

    deposit("ann")
    subprocess.run([database_lab.PGBIN / "pg_dump", "-Fc", "-f", lab.dir / "dump", db.url()], check=True)
    deposit("bob")
    assert apply(rename)[0]
    deposit("cy")
    added, told = apply(lambda text: text + NEW.format(name="b" if control else "a", url=new.url()))
    assert added or not control, told  # to refuse the old name is right too
    if added:
        told = _shop.attempt(client, "visit", lambda tx: tx.call("visit", {"who": "di"}) and None, 6)
    false = [p for p in database_lab.until(lambda: _shop.parked(lab), 3) if p.get("lost")]
    for p in _shop.parked(lab):
        lab.cli("resolve", f"{p['effect']}.{p['round']}", "give-up")

    subprocess.run([database_lab.PGBIN / "pg_restore", "--clean", "-1", "-d", db.url(), lab.dir / "dump"], check=True)
    assert database_lab.until(lambda: _shop.parked(lab), 20)
    said = lab.cli("replay", "ledger")[1]
    has, listed = [name for (name,) in db.sql("SELECT name FROM accounts")], [p["workflow"] for p in _shop.parked(lab)]
    return (
        not false and "bob" in has + listed,
        "no loss in the new database, and Bob's deposit replayed or parked after the ledger's restore",
        f"false losses {[p['workflow'] for p in false]}; the visit: {told}; then the rows {has}, with {listed} parked: {said}",
    )


database_lab.main(story)
