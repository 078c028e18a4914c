"""A workflow reads with SQL in one database, puts an order in another, and books a carrier that decides. A failover of the
first loses both passes, which wrote nothing there. The operator has meanwhile changed the carrier's `timeout`.
`sluice replay` stops, and says that the read's tool has been dropped or changed, so the database stays closed (D14e).
--control: the configuration is not changed."""

import _shop
import database_lab

CONFIG = """
[services.b]
driver = "postgres"
url = "${PG_B}"
accept_lost_commits = true

[records]
orders = { service = "a", table = "orders", key_columns = ["id"], columns = ["account"], own_keys = true }
accounts = { service = "b", table = "accounts", key_columns = ["id"], columns = ["open"] }

[tools.count_open]
service = "b"
tier = "read"
isolation = "claim"
resources = ["accounts"]
request.sql = "SELECT count(*) AS n FROM accounts WHERE open"
""" + _shop.record_tools("orders", "accounts")


def story(lab, control):
    accounts = database_lab.Postgres(
        lab,
        "b",
        "CREATE TABLE accounts (id text PRIMARY KEY, open boolean); INSERT INTO accounts VALUES ('ann', true)",
        "async",
    )
    _, client = _shop.start(lab, "CREATE TABLE orders (id text PRIMARY KEY, account text)", CONFIG)

    def ship(tx):
        assert tx.call("count_open", {})["rows"][0]["n"]
        tx.call("put_orders", {"key": "o1", "value": {"account": "ann"}})
        tx.call("book", {"key": "o1"})

    client.run(lambda tx: tx.call("put_accounts", {"key": "bob", "value": {"open": True}}), id="open")
    assert database_lab.until(lambda: accounts.tries("SELECT count(*) FROM accounts", accounts.standby) == [(2,)], 10)
    lab.kill(accounts.standby)
    client.run(ship, id="ship")
    if not control:
        changed = lab.write_config((_shop.SERVICES + CONFIG).replace('"30s"', '"20s"'))
        done, said = lab.cli("config", "apply", changed, "--replaces", lab.ask("GetConfiguration")["version"])
        assert done, said
    lab.kill(accounts.primary)
    lab.start(accounts.standby)
    assert database_lab.until(lambda: accounts.tries("SELECT 1", accounts.standby), 30)
    accounts.promote()
    assert database_lab.until(lambda: lab.ask("ListParked").get("parked"), 30)
    said = lab.cli("replay", "b")[1]
    left = lab.ask("ListParked").get("parked", [])
    return not left, "a replay that leaves nothing parked", f"{len(left)} parked, after: {said}"


database_lab.main(story)
