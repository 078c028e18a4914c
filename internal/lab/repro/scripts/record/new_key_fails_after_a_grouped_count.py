"""A snapshot counts a customer's orders by their state, and a rival adds one. The caller's put of a new order fails, and says
to get the row first. It must commit once it does. --control counts without the states."""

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

    def error_of(key, gets):
        def rival(tx):
            tx.call("put_orders", {"key": f"beside-{key}", "value": order})

        def work(tx):
            tx.snapshot(lambda tx: tx.call("count" if control else "by_state", {"id": "ann"}))
            assert database_lab.Later(lambda: client.run(rival, id=f"rival-{key}")).get(30)
            if gets:
                tx.call("get_orders", {"key": key})
            tx.call("put_orders", {"key": key, "value": order})

        (run := database_lab.Later(lambda: client.run(work, id=key))).get(60)
        assert not run.is_alive()
        return run.error

    refusal, error = error_of("blind", gets=False), error_of("advised", gets=True)
    stored = db.sql("SELECT id FROM orders WHERE id IN ('blind', 'advised')")
    right = "get the row" in str(refusal) and not error and stored == [("advised",)]
    return right, "a refusal, and a commit after the get", (refusal, error, stored)


database_lab.main(story)
