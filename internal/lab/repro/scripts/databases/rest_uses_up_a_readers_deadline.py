"""Workflows take from a popular row with a SQL tool. A reader gets that row and thinks for 2 s, so its repair claims the
database's unnamed rows, which then rest. A second such reader must wait for that rest. Its caller has set no time-out,
but the wait counts towards the cluster's, so it ends with DEADLINE and is not tried again (B8, D29, D29b, P30).
--control: the reader also makes a SQL read of nothing, for which the same wait does not count."""

import time

import _shop
import database_lab

SCHEMA = "CREATE TABLE stock (sku text PRIMARY KEY, qty bigint NOT NULL); INSERT INTO stock VALUES ('pallet', 1000000)"
CONFIG = """
[runtime]
timeout = "15s"

[records]
stock = { service = "a", table = "stock", key_columns = ["sku"], columns = ["qty"] }

[tools.take_by_sql]
service = "a"
resources = ["stock-rows/{key}"]
request = { sql = "UPDATE stock SET qty = qty - 1 WHERE sku = $1", params = ["{key}"] }

[tools.echo]
service = "a"
tier = "read"
resources = ["nothing/{key}"]
request = { sql = "SELECT $1::text AS key", params = ["{key}"] }
""" + _shop.record_tools("stock")


def story(lab, control):
    client, _ = _shop.start(lab, CONFIG, a=SCHEMA)

    def take():
        for i in range(10**6):
            client.run(lambda tx: tx.call("take_by_sql", {"key": "pallet"}) and None, id=f"take-{i}")
            time.sleep(0.05)

    def count(tx):
        if control:
            tx.call("echo", {"key": "x"})
        left = tx.call("get_stock", {"key": "pallet"})["qty"]
        tx.step("think", left, lambda: time.sleep(2), pure=True)
        tx.call("mail", {"key": f"{left} left"})

    database_lab.Later(take)
    first = _shop.attempt(client, "first", count, 90, timeout=90)
    assert first == "committed", first
    second = database_lab.Later(_shop.attempt, client, "second", count, 100)
    rested = database_lab.until(lambda: "the rest of" in lab.cli("why", "second")[1], 15, 0.5)
    ended = second.get(105)
    assert rested, ended
    return ended == "committed", "the second reader to commit after the rest", ended


database_lab.main(story)
