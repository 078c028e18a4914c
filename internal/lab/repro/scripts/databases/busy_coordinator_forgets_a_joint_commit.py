"""A participant's primary dies between its PREPARE and its COMMIT PREPARED. The
coordinator loses nothing, and commits 2,500 workflows of
its own before the participant's lagging standby is promoted. `sluice replay`
then cannot tell that the coordinator has the joint commit.
It leaves that half-applied and in doubt, and `resolve retry` is accepted, which charges twice.
(The coordinator's synchronous standby is held up for a moment, only to hit that instant.)
--control: the coordinator commits only 100 workflows meanwhile."""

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
    + _shop.add_tool("credit", "accounts", "cents")
    + _shop.take_tool("take", "stock", "qty")
)


def story(lab, control):
    lab.network()
    client, a, b = _shop.start(
        lab,
        CONFIG,
        standby="sync",
        lossy="b",
        a="CREATE TABLE accounts (name text PRIMARY KEY, cents bigint NOT NULL); INSERT INTO accounts VALUES ('ann', 900)",
        b="CREATE TABLE stock (sku text PRIMARY KEY, qty bigint NOT NULL); INSERT INTO stock VALUES ('pallet', 9)",
    )
    b.sql("ALTER SYSTEM RESET synchronous_standby_names"), b.sql("SELECT pg_reload_conf()")

    def order(tx):
        return [tx.call("take", {"key": "pallet", "n": 1}), tx.call("charge", {"key": "ann", "n": 100})]

    def credit(tx):
        return tx.call("credit", {"key": tx.id, "n": 1})

    client.run(credit, id="bob"), client.run(order, id="first"), time.sleep(1)
    lab.cut("a", [a.primary], [a.standby]), lab.cut("b", [b.primary], [b.standby])
    second = database_lab.Later(lambda: client.run(order, id="second"))
    assert database_lab.until(
        lambda: (
            a.sql("SELECT 1 FROM pg_stat_activity WHERE wait_event = 'SyncRep'") and b.sql("TABLE pg_prepared_xacts")
        ),
        10,
        0.02,
    )
    lab.kill(b.primary, number=signal.SIGQUIT), lab.cut("a")
    others = [
        database_lab.Later(lambda i: [client.run(credit, id=f"c{i}-{n}") for n in range(2 if control else 50)], i)
        for i in range(50)
    ]
    database_lab.until(
        lambda: all(thread.value for thread in others), 20
    )  # they may wait for the order, which is in doubt
    b.promote()
    assert database_lab.until(lambda: _shop.parked(lab), 20)
    said = [lab.cli("replay", name)[1].strip().replace("\n", " ") for name in "bab"]
    print(said[0])

    def rows():
        return (a.sql("SELECT cents FROM accounts WHERE name = 'ann'")[0][0], b.sql("SELECT qty FROM stock")[0][0])

    parked, after = _shop.parked(lab), rows()
    got = f"{after} with {len(parked)} in doubt"
    for effect in parked:
        print("resolve:", lab.cli("resolve", f"{effect['effect']}.{effect['round']}", "retry")[1].strip())
        second.get(20)
        got += f", and {rows()} after a retry"
    for thread in others:
        assert thread.get(90), thread.error
    return after == (700, 7) and not parked, "700 cents and 7 pallets after the replay", got


database_lab.main(story)
