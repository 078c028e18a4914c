"""`ship` finds no cancellation of its request, inserts its order with an `own_rows` statement, and books a carrier that may refuse.
During the call `cancel` finds no order of that request, and inserts a cancellation in the same way. Both are Sluice's workflows.
Either order of the two leaves one row. Both commit, and each has missed the other's row.
--control: `cancel`'s statement does not say `own_rows`."""

import threading

import _lab
from processes import later, until

CONFIG = """
[services]
shop = { driver = "postgres", url = "${SHOP}" }

[records]
orders = { service = "shop", table = "orders", key_columns = ["request"], columns = ["id"] }
cancellations = { service = "shop", table = "cancellations", key_columns = ["request"], columns = ["id"] }

[tools]
order = { records = "orders", op = "get", key = "{order}", schema.properties.order.type = "string" }
cancellation = { records = "cancellations", op = "get", key = "{order}", schema.properties.order.type = "string" }

[tools.place_order]
service = "shop"
own_rows = true
resources = ["placed/{order}"]
request = { sql = "INSERT INTO orders (request) VALUES ($1)", params = ["{order}"] }
schema.properties.order.type = "string"

[tools.note_cancellation]
service = "shop"
own_rows = OWN
resources = ["cancelled/{order}"]
request = { sql = "INSERT INTO cancellations (request) VALUES ($1)", params = ["{order}"] }
schema.properties.order.type = "string"
"""


def story(lab, control):
    import sluice

    shop = _lab.Server(lab, "a").database(
        "shop",
        """
        CREATE TABLE orders (id serial, request text PRIMARY KEY); CREATE TABLE cancellations (id serial, request text PRIMARY KEY);""",
    )
    lab.start(CONFIG.replace("OWN", "false" if control else "true"))
    answered, id, results = threading.Event(), {"order": "7"}, {}
    lab.stubs.answer = lambda order: answered.wait(30) and 200

    def ship(tx: sluice.Tx) -> str:
        if tx.call("cancellation", id):
            return "not shipped"
        tx.call("place_order", id), tx.call("book", id)
        return "shipped"

    def cancel(tx: sluice.Tx) -> str:
        if tx.call("order", id):
            return "too late to cancel"
        tx.call("note_cancellation", id)
        return "cancelled in time"

    def run(f):
        return later(lambda: results.update({f.__name__: lab.app.run(f).value}))

    shipping = run(ship)
    assert until(lambda: lab.stubs.asked, 30)
    (cancelling := run(cancel)).join(2)
    answered.set()
    shipping.join(30), cancelling.join(30)
    assert len(results) == 2
    rows = shop.one("SELECT (SELECT count(*) FROM orders) + (SELECT count(*) FROM cancellations)")
    return rows == 1, "an order or a cancellation", f"{results}, {rows} rows, bookings {lab.stubs.orders()}"


_lab.main(story)
