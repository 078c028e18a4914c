"""The ledger fails over to a lagging standby, and its lane stops with one joint
order pending, which it was to coordinate. The stock's database
is healthy, has lost nothing, has nothing prepared and coordinates nothing. Yet
no workflow commits there until an operator comes,
even on another row. They hang at "(turn of lane) b".
--control: the pending order uses only the ledger."""

import signal
import time

import _shop
import database_lab

CONFIG = (
    """
[records]
accounts = { service = "a", table = "accounts", key_columns = ["name"], columns = ["cents"] }
stock = { service = "b", table = "stock", key_columns = ["sku"], columns = ["qty"] }
"""
    + _shop.take_tool("charge", "accounts", "cents")
    + _shop.take_tool("take", "stock", "qty")
)


def story(lab, control):
    lab.network()
    client, a, b = _shop.start(
        lab,
        CONFIG,
        standby="async",
        lossy="a",
        a="CREATE TABLE accounts (name text PRIMARY KEY, cents bigint NOT NULL); INSERT INTO accounts VALUES ('ann', 900)",
        b="CREATE TABLE stock (sku text PRIMARY KEY, qty bigint NOT NULL); INSERT INTO stock VALUES ('pallet', 9), ('crate', 9)",
    )
    charge, crate = (
        lambda tx: tx.call("charge", {"key": "ann", "n": 1}),
        lambda tx: tx.call("take", {"key": "crate", "n": 1}),
    )
    client.run(crate, id="crate-1"), client.run(charge, id="kept"), time.sleep(1)
    lab.cut("wal", [a.primary], [a.standby])
    client.run(charge, id="lost")

    def order(tx):
        charge(tx)
        if not control:
            tx.call("take", {"key": "pallet", "n": 1})
        lab.kill(old, number=signal.SIGQUIT)

    old = a.primary
    database_lab.Later(lambda: client.run(order, id="pending")), time.sleep(2), a.promote()
    assert database_lab.until(lambda: len(_shop.parked(lab)) == 2, 20) and not b.sql("TABLE pg_prepared_xacts")
    second = database_lab.Later(_shop.attempt, client, "crate-2", crate, 30)
    if not second.get(10):
        print(lab.cli("why", "crate-2")[1].strip())
    ended = second.get(40)
    lab.cli("replay", "a")
    print("after `sluice replay a`:", _shop.attempt(client, "crate-3", crate))
    return ended == "committed", "a commit in the healthy database within 30 s", ended


database_lab.main(story)
