"""A lagging standby is promoted, and a workflow's row and its irreversible
statement are named as lost. The operator recovers the newest
state by going back to the old primary, and replays, as docs/services.md says. The replay finds the row there after all.
But Sluice still says of the statement, which is there too, "has lost it: make
it yourself". To obey is to invoice twice.
--control: the statement is bufferable."""

import signal
import time

import _shop
import database_lab

CONFIG = """
[records]
orders = { service = "a", table = "orders", key_columns = ["id"], columns = ["cents"] }

[tools.invoice]
service = "a"
TIER
resources = ["invoices/{key}"]
request = { sql = "INSERT INTO invoices VALUES ($1)", params = ["{key}"] }
""" + _shop.record_tools("orders")


def story(lab, control):
    lab.network()
    config = CONFIG.replace(
        "TIER", "" if control else 'tier = "irreversible"\nnever_refuses = true\nschema.additionalProperties = true'
    )
    client, db = _shop.start(
        lab,
        config,
        standby="async",
        lossy="a",
        a="CREATE TABLE orders (id text PRIMARY KEY, cents bigint); CREATE TABLE invoices (id text)",
    )

    def order(tx):
        return [
            tx.call("put_orders", {"key": tx.id, "value": {"cents": 100}}),
            tx.call("invoice", {"key": tx.id}),
        ] and None

    def invoices():
        return [r[0] for r in db.sql("SELECT id FROM invoices ORDER BY 1")]

    client.run(order, id="1"), time.sleep(1)
    old = db.primary
    lab.cut("wal", [old], [db.standby])
    client.run(order, id="2")
    assert database_lab.until(lambda: invoices() == ["1", "2"], 10)
    time.sleep(1), lab.kill(old, number=signal.SIGQUIT), db.promote()
    assert database_lab.until(lambda: len(_shop.parked(lab)) == 2 - control, 20)

    lab.kill(db.primary, number=signal.SIGQUIT)
    db.primary = old
    lab.start(old), db.wait()
    lab.write_config((lab.dir / "sluice.toml").read_text().replace("${PG_A}", db.url("", [old])))
    applied, said = lab.cli("config", "apply", lab.dir / "sluice.toml")
    assert applied, said
    time.sleep(3)
    print(lab.cli("replay", "a")[1].splitlines()[0]), time.sleep(5)
    parked = [p["reason"] for p in _shop.parked(lab)]
    return not parked and invoices() == ["1", "2"], "nothing said to be lost", f"invoices {invoices()}, parked {parked}"


database_lab.main(story)
