"""A promise pins a row while its carrier decides. Another workflow deletes that
row, and then has a take refused, which it handles.
It should wait for the promise. Instead it fails for good, on the foreign key of Sluice's own pins.
--control: it makes the take before the delete, so nothing is rehearsed, and it waits."""

import time

import _shop
import database_lab

CONFIG = """
[records]
stock = { service = "a", table = "stock", key_columns = ["sku"], columns = ["qty"], held.qty = "held" }

[tools.retire]
records = "stock"
op = "delete"
key = "{key}"
""" + _shop.take_tool("take", "stock", "qty")


def story(lab, control):
    import sluice

    client, _ = _shop.start(
        lab,
        CONFIG,
        a="CREATE TABLE stock (sku text PRIMARY KEY, qty bigint NOT NULL); INSERT INTO stock VALUES ('pallet', 9), ('crate', 0)",
    )

    def take(tx):
        try:
            tx.call("take", {"key": "crate", "n": 1})
        except sluice.RefusedError:
            pass

    steps = [lambda tx: tx.call("retire", {"key": "pallet"}), take][:: -1 if control else 1]
    lab.stub("/set", stuck=["book"])
    booking = database_lab.Later(
        _shop.attempt,
        client,
        "ship",
        lambda tx: [tx.call("take", {"key": "pallet", "n": 1}), tx.call("book", {"key": "1"})] and None,
    )
    assert database_lab.until(lambda: "book" in lab.stub("/state")["arrivals"], 10, 0.02)
    other = database_lab.Later(_shop.attempt, client, "retire", lambda tx: [step(tx) for step in steps])
    time.sleep(2), lab.stub("/set", stuck=[])
    assert booking.get(20) == "committed"
    return other.get(20) == "committed", "the second workflow to wait and commit", other.value


database_lab.main(story)
