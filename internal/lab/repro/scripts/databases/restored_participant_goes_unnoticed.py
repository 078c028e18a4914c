"""The stock's database is restored from a dump, on its running server, with
Sluice's own tables. It so loses a confirmed order over two
databases, which the ledger had coordinated. Sluice parks nothing and stops
nothing, and sells the same last pallet again.
--control: PostgreSQL is also restarted after the restore."""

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
    client, a, b = _shop.start(
        lab,
        CONFIG,
        a="CREATE TABLE accounts (name text PRIMARY KEY, cents bigint NOT NULL); INSERT INTO accounts VALUES ('ann', 900)",
        b="CREATE TABLE stock (sku text PRIMARY KEY, qty bigint NOT NULL); INSERT INTO stock VALUES ('pallet', 2)",
    )

    def order(id, paid):
        def workflow(tx):
            tx.call("take", {"key": "pallet", "n": 1})
            if paid:
                tx.call("charge", {"key": "ann", "n": 100})
            tx.call("mail", {"key": id})

        return _shop.attempt(client, id, workflow, 6)

    assert order("first", False) == "committed"
    client.run(
        lambda tx: tx.call("charge", {"key": "ann", "n": 5}), id="fee"
    )  # the lane that was needed last coordinates
    dump = b.folder("dump") / "b.dump"
    b.tool("pg_dump", "-Fc", "-f", dump, b.url())
    assert order("second", True) == "committed"
    b.tool("pg_restore", "--clean", "--single-transaction", "-d", b.url(), dump)
    if control:
        lab.kill(b.primary, number=signal.SIGINT), lab.start(b.primary), b.wait()
    assert b.sql("SELECT qty FROM stock") == [(1,)]
    time.sleep(15)
    third = order("third", False)
    time.sleep(3)
    parked = [p["workflow"] for p in _shop.parked(lab)]
    print("sluice replay b:", lab.cli("replay", "b")[1].strip())
    return (
        third != "committed" and "second" in parked,
        "the lost order parked, and no commit in that database",
        f"parked {parked}; the third order of 2 pallets: {third}; mails {_shop.made(lab, 'mail')}",
    )


database_lab.main(story)
