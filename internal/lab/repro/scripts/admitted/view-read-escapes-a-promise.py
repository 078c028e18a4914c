"""Two workflows each keep the rule "at most one order for a customer": they count
with a SQL read, insert an order, and book a carrier that decides.
The count goes through a view. The second runs while the first one's call is
out, and both commit. No other program writes.
--control: the same tool, with the same resources, names the table and not the view."""

import _lab
import _shop

SCHEMA = (
    "CREATE TABLE orders (id text PRIMARY KEY, customer text NOT NULL); CREATE VIEW pending AS SELECT * FROM orders"
)
CONFIG = """
[records]
orders = { service = "a", table = "orders", key_columns = ["id"], columns = ["customer"], sole_writer = true }

[tools.count]
service = "a"
tier = "read"
resources = ["customer/{customer}"]
request = { sql = "SELECT count(*) AS n FROM %s WHERE customer = $1", params = ["{customer}"] }
"""


def story(lab):
    db, web = _lab.Postgres(lab, SCHEMA), _shop.Services()
    lab.configure(
        CONFIG % ("orders" if lab.control else "pending") + _shop.record_tools("orders") + web.config,
        may_refuse=r"\bview\b",
        a=db,
    )
    client = _lab.Cluster(lab).gateway().client()

    def ship(tx):
        if tx.call("count", {"customer": "ann"})["rows"][0]["n"] == 0:
            tx.call("put_orders", {"key": tx.id, "value": {"customer": "ann"}})
            tx.call("book", {"key": tx.id})

    web.slow = True
    first = _lab.Later(_lab.attempt, client, "o1", ship, 60)
    assert _lab.until(lambda: first.value or web.made("book"), 30), first.error
    second = _lab.Later(_lab.attempt, client, "o2", ship, 60)
    _lab.until(lambda: second.value or len(web.made("book")) == 2, 6)
    web.slow = False
    ended = first.get(60), second.get(60)
    orders = [r[0] for r in db.sql("SELECT id FROM orders ORDER BY 1")]
    return (
        lab.control <= len(orders) <= 1 and orders == web.made("book"),
        "at most one order, with its booking",
        f"orders {orders}, bookings {web.made('book')}, the workflows: {ended}",
    )


_lab.main(story)
