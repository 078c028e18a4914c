"""A dump is taken, a standby is promoted, and the dump is restored on it. No
commit falls between, so nothing is lost, and workflows go on.
But the dump lacks Sluice's mark. After the gateway's next restart it takes the
only live server for a rival, and commits nothing there.
--control: the dump is taken after the promotion, and has the mark."""

import time

import _lab
import _shop

CONFIG = (
    """
[records]
stock = { service = "a", table = "stock", key_columns = ["sku"], columns = ["qty"] }
"""
    + _shop.record_tools("stock")
    + _shop.take_tool("take", "stock", "qty")
)


def story(lab):
    primary = _lab.Postgres(
        lab, "CREATE TABLE stock (sku text PRIMARY KEY, qty bigint NOT NULL); INSERT INTO stock VALUES ('pallet', 10)"
    )
    standby = _lab.Postgres(lab, follows=primary)
    lab.configure(CONFIG + _lab.database("a", primary, standby) + 'retry_timeout = "20s"\n', a=primary)
    cluster = _lab.Cluster(lab)
    gateway = cluster.gateway()
    client = gateway.client()

    def read(tx):
        return tx.call("get_stock", {"key": "pallet"})

    def sell(tx):
        return tx.call("take", {"key": "pallet", "n": 1})

    _lab.commit(client, "before", sell)
    dump = primary.dump()
    standby.catch_up(primary), primary.process.stop(), standby.promote()
    _lab.commit(client, "look", lambda tx: tx.snapshot(read))
    time.sleep(2)
    standby.restore(standby.dump() if lab.control else dump)
    _lab.commit(client, "after-the-restore", sell)
    time.sleep(5)  # in which Sluice could notice that the mark is gone
    gateway.process.terminate(), gateway.process.wait(40)
    ended = _lab.attempt(cluster.gateway().client(), "after-the-restart", sell, 35, max_attempts=1)
    stock = standby.one("SELECT qty FROM stock")
    return (
        (ended, stock) == ("committed", 7),
        "a sale commits after the restart as it did before it, leaving stock 7",
        f"stock {stock}, and {ended}",
    )


_lab.main(story)
