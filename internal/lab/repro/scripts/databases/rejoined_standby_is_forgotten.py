"""After a failover the old primary returns as a standby, at a quiet time, and the gateway sees that. Then the standby is down for a while,
and the gateway restarts. A sale is confirmed and mailed without that standby, and the next failover loses it, with accept_lost_commits off.
--control: one workflow commits after the standby has returned."""

import signal
import time

import _shop
import database_lab

CONFIG = """
[records]
stock = { service = "a", table = "stock", key_columns = ["sku"], columns = ["qty"] }
""" + _shop.take_tool("take", "stock", "qty")
SCHEMA = (
    "CREATE TABLE stock (sku text PRIMARY KEY, qty bigint NOT NULL); INSERT INTO stock VALUES ('pallet', 9), ('box', 9)"
)


def story(lab, control):
    client, db = _shop.start(lab, CONFIG, standby="async", a=SCHEMA)

    def sell(id, sku):
        def sale(tx):
            return [tx.call("take", {"key": sku, "n": 1}), tx.call("mail", {"key": id})] and None

        return _shop.attempt(client, id, sale, 50)

    assert sell("first", "box") == "committed"
    lab.kill(db.primary, number=signal.SIGQUIT), db.promote()
    assert sell("second", "box") == "committed"
    db.make_standby(), time.sleep(6)
    assert db.sql("SELECT 1 FROM pg_stat_activity WHERE application_name = 'sluice watch'", db.standby)
    if control:
        assert sell("between", "box") == "committed"

    lab.kill(db.standby, number=signal.SIGINT)
    lab.kill("g1", number=signal.SIGTERM), lab.start("g1")
    assert database_lab.until(lambda: "failed" not in lab.ask("GetStatus"), 30)
    third = database_lab.Later(sell, "third", "pallet")
    early = third.get(8)
    lab.kill(db.primary, number=signal.SIGQUIT), lab.start(db.standby)
    assert database_lab.until(lambda: db.tries("SELECT 1", db.standby), 20)
    db.promote()
    assert third.get(45) == "committed"
    time.sleep(3)
    left, lost = db.sql("SELECT qty FROM stock WHERE sku = 'pallet'")[0][0], [p["workflow"] for p in _shop.parked(lab)]
    return (
        (left, lost) == (8, []),
        "8 pallets after one sale, and nothing lost",
        f"{left} pallets, lost {lost}, mails {_shop.made(lab, 'mail')}; while the standby was down: {early or 'waiting'}",
    )


database_lab.main(story)
