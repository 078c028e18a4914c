"""A snapshot counts a customer's orders by their state, and a rival adds one. The caller's put of a new order then fails
with INVALID, although docs/reports.md lets it commit after a count. --control counts without the states."""

import _shop
import database_lab

SCHEMA = """CREATE TABLE orders (id text PRIMARY KEY, customer text, state text); INSERT INTO orders VALUES ('1', 'ann', 'new');"""
CONFIG = """
[records]
orders = { service = "a", table = "orders", key_columns = ["id"], columns = ["customer", "state"] }

[tools.by_state]
service = "a"
tier = "read"
resources = ["customer/{id}"]
request = { sql = "SELECT state, count(*) FROM orders WHERE customer = $1 GROUP BY state", params = ["{id}"] }

[tools.count]
service = "a"
tier = "read"
resources = ["customer/{id}"]
request = { sql = "SELECT count(*) FROM orders WHERE customer = $1", params = ["{id}"] }
""" + _shop.record_tools("orders")


def story(lab, control):
    db, client = _shop.start(lab, SCHEMA, CONFIG)
    order = {"customer": "ann", "state": "new"}

    def rival(tx):
        tx.call("put_orders", {"key": "2", "value": order})

    def work(tx):
        tx.snapshot(lambda tx: tx.call("count" if control else "by_state", {"id": "ann"}))
        assert database_lab.Later(lambda: client.run(rival, id="rival")).get(30)
        tx.call("put_orders", {"key": "3", "value": order})

    (run := database_lab.Later(lambda: client.run(work, id="work"))).get(60)
    assert not run.is_alive()
    return not run.error, "a commit", run.error or "a commit"


database_lab.main(story)
