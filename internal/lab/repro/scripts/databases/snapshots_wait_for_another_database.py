"""A participant crashes between its PREPARE and its COMMIT PREPARED. The other
database is healthy, and its workflows go on committing.
But every snapshot of it, even of a table that the joint commit never touched, waits for the whole outage.
Both may wait while the joint commit is in doubt, but a snapshot must not wait where commits do not.
(The coordinator's synchronous standby is held up for a moment, only to hit that instant.)
--control: the participant crashes just after the joint commit."""

import signal
import time

import _shop
import database_lab

CONFIG = (
    """
[records]
accounts = { service = "a", table = "accounts", key_columns = ["name"], columns = ["cents"] }
prices = { service = "a", table = "prices", key_columns = ["sku"], columns = ["cents"] }
stock = { service = "b", table = "stock", key_columns = ["sku"], columns = ["qty"] }

[tools.price_list]
service = "a"
tier = "read"
resources = ["prices"]
isolation = "snapshot"
request.sql = "SELECT * FROM prices"
"""
    + _shop.take_tool("charge", "accounts", "cents")
    + _shop.take_tool("take", "stock", "qty")
    + _shop.record_tools("prices")
)


def story(lab, control):
    lab.network()
    client, a, b = _shop.start(
        lab,
        CONFIG,
        standby="sync",
        a="CREATE TABLE accounts (name text PRIMARY KEY, cents bigint NOT NULL); INSERT INTO accounts VALUES ('ann', 900);"
        "CREATE TABLE prices (sku text PRIMARY KEY, cents bigint)",
        b="CREATE TABLE stock (sku text PRIMARY KEY, qty bigint NOT NULL); INSERT INTO stock VALUES ('pallet', 9)",
    )

    def order(tx):
        return [tx.call("take", {"key": "pallet", "n": 1}), tx.call("charge", {"key": "ann", "n": 100})]

    def price(tx):
        return tx.call("put_prices", {"key": tx.id, "value": {"cents": 5}})

    client.run(price, id="crate"), client.run(order, id="first")
    if control:
        client.run(order, id="second")
    else:
        lab.cut("wal", [a.primary], [a.standby])
        database_lab.Later(lambda: client.run(order, id="second"))
        assert database_lab.until(lambda: b.sql("SELECT 1 FROM pg_prepared_xacts"), 10, 0.02)
        time.sleep(0.1)
    lab.kill(b.primary, number=signal.SIGQUIT), lab.cut("wal"), time.sleep(3)
    box = database_lab.Later(_shop.attempt, client, "box", price, 90)

    def report(tx):
        return tx.call("price_list")

    goes_on = box.get(15) == "committed"
    reporting = database_lab.Later(_shop.attempt, client, "report", report, 90)
    during = reporting.get(30 if goes_on else 3)
    lab.start(b.primary), b.wait()
    after = box.get(40), reporting.get(40)
    return (
        after == ("committed",) * 2 and (during == "committed" if goes_on else not control),
        "a snapshot within 30 s if commits go on, and both once the other database is back",
        f"commits went on: {goes_on}; the snapshot meanwhile: {during}; afterwards: {after}",
    )


database_lab.main(story)
