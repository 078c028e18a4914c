"""`runtime.records` is in PostgreSQL, whose tables other programs may write (docs/records.md). An order reads that its customer is open,
takes stock, and books a carrier that may refuse. During the call a program closes the customer as the guide says: it updates that row,
and then reads the stock. It should wait for the promise, and see the take. It does not wait, and a closed customer's order then commits.
--control: the same table is declared in the file as a collection."""

import threading

import _lab
from processes import later, until

CONFIG = """
[runtime]
records = "shop"

[services]
shop = { driver = "postgres", url = "${SHOP}" }

[records]
stock = { service = "shop", table = "stock", key_columns = ["sku"], columns = ["qty"], held.qty = "held" }
declared = { service = "shop", table = "declared", key_columns = ["key"], columns = ["value"] }

[tools]
reserve = { records = "stock", op = "add", key = "pallet", field = "qty", amount = 1, negate = true, min = 0 }
customer = { records = "declared", op = "get", key = "ann" }
"""


def story(lab, control):
    import sluice

    shop = _lab.Server(lab, "a").database(
        "shop",
        """
        CREATE TABLE stock (sku text PRIMARY KEY, qty bigint NOT NULL CHECK (qty >= 0)); INSERT INTO stock VALUES ('pallet', 10);
        CREATE TABLE declared (key text PRIMARY KEY, value json NOT NULL); INSERT INTO declared VALUES ('ann', '"open"');""",
    )
    collections = []
    lab.before_worker = lambda: collections.append(lab.app.records("customers", str))
    lab.start(CONFIG)
    customers, answered, results, saw = collections[0], threading.Event(), [], []
    lab.app.run(lambda tx: customers.set(tx, "ann", "open"))
    lab.stubs.answer = lambda order: answered.wait(30) and 200

    def ship(tx: sluice.Tx) -> str:
        if (tx.call("customer", {})["value"] if control else customers.get(tx, "ann")) != "open":
            return "not shipped"
        tx.call("reserve", {}), tx.call("book", {"order": "order"})
        return "shipped"

    def close():
        with shop.connect() as session, session.transaction():
            assert (
                session.execute(
                    f"""UPDATE {"declared" if control else "records_customers"} SET value = '"closed"' WHERE key = 'ann'"""
                ).rowcount
                == 1
            )
            saw.append(session.execute("SELECT qty FROM stock FOR SHARE").fetchone()[0])

    shipping = later(lambda: results.append(lab.app.run(ship).value))
    assert until(lambda: lab.stubs.asked, 30)
    (closing := later(close)).join(2)
    waited = closing.is_alive()
    answered.set()
    shipping.join(30), closing.join(30)
    assert results == ["shipped"] and saw
    return (
        saw == [9],
        "the program waits, and sees 9 pallets",
        f"it {'waited' if waited else 'did not wait'}, and saw {saw[0]}; the order was then shipped",
    )


_lab.main(story, 100)
