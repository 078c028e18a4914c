"""A payment charges an account in a, and marks an order as paid in b. b's
primary dies in that commit, and its lagging standby is promoted.
`sluice parked` lists the payment under a, so the operator runs `sluice replay
a`. That commits it, and lets go the cancellation that waited
behind it, before b is barred. The cancellation commits with a later epoch.
`sluice replay b` then puts "paid" over it, and nothing stays parked.
(The coordinator's synchronous standby is held up for a moment, only to hit that
instant. The last part is a race, so there are up to 5 rounds.)
--control: the operator replays b first."""

import signal
import time

import _shop
import database_lab

CONFIG = (
    """
[records]
accounts = { service = "a", table = "accounts", key_columns = ["name"], columns = ["cents"] }
orders = { service = "b", table = "orders", key_columns = ["id"], columns = ["state"] }
"""
    + _shop.take_tool("charge", "accounts", "cents")
    + _shop.record_tools("orders")
)


def story(lab, control):
    lab.network()
    client, b, a = _shop.start(
        lab,
        CONFIG,
        standby="sync",
        lossy="b",
        b="CREATE TABLE orders (id text PRIMARY KEY, state text)",
        a="CREATE TABLE accounts (name text PRIMARY KEY, cents bigint NOT NULL); INSERT INTO accounts VALUES ('ann', 9000)",
    )

    def charge(tx):
        return tx.call("charge", {"key": "ann", "n": 100})

    def mark(key, state):
        return lambda tx: tx.call("put_orders", {"key": key, "value": {"state": state}})

    b.mode = "async"
    b.sql("ALTER SYSTEM RESET synchronous_standby_names"), b.sql("SELECT pg_reload_conf()")
    for n in "12345":
        client.run(mark(n, "placed"), id="place-" + n), client.run(charge, id="fee-" + n)
        client.run(lambda tx: [charge(tx), mark("other", n)(tx)], id="other-" + n), time.sleep(1)
        lab.cut("a", [a.primary], [a.standby]), lab.cut("b", [b.primary], [b.standby])
        pay = database_lab.Later(lambda: client.run(lambda tx: [charge(tx), mark(n, "paid")(tx)], id="pay-" + n))
        assert database_lab.until(
            lambda: (
                a.sql("SELECT 1 FROM pg_stat_activity WHERE wait_event = 'SyncRep'")
                and b.sql("TABLE pg_prepared_xacts")
            ),
            10,
            0.02,
        )
        lab.kill(b.primary, number=signal.SIGQUIT), lab.cut("a"), b.promote(), lab.cut("b")
        assert database_lab.until(
            lambda: [(p["workflow"], p["service"]) for p in _shop.parked(lab)] == [("pay-" + n, "a")], 20
        )
        unrelated = database_lab.Later(_shop.attempt, client, "unrelated-" + n, mark("unrelated", n), 40)
        unrelated.get(1)  # it may wait for the payment, which is in doubt
        cancel = database_lab.Later(_shop.attempt, client, "cancel-" + n, mark(n, "cancelled"))
        for name in "ba" if control else "ab":
            time.sleep(1), print(lab.cli("replay", name)[1].splitlines()[0])
        assert pay.get(20) and cancel.get(20) and unrelated.get(20) == "committed"
        epochs = (
            pay.value.epoch,
            client.run(mark(n, "cancelled"), id="cancel-" + n).epoch,
        )  # which repeats the outcome, if it has committed
        assert epochs[0] < epochs[1]
        if (state := b.sql(f"SELECT state FROM orders WHERE id = '{n}'")[0][0]) != "cancelled":
            break
        b.make_standby()
    return (
        state == "cancelled",
        "the order to be cancelled",
        f"{state} in round {n}; paid at epoch {epochs[0]}, cancelled at {epochs[1]}, {len(_shop.parked(lab))} parked",
    )


database_lab.main(story)
