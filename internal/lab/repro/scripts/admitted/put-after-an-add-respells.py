"""A workflow takes a unit, reads the row, changes its note and puts it back. The price, which it has left alone, goes from 10.50 to 10.5.
--control: it takes no unit first."""

import _lab
import _shop

SCHEMA = "CREATE TABLE stock (sku text PRIMARY KEY, qty int, price numeric, note text); INSERT INTO stock VALUES ('a', 9, 10.50, '')"
CONFIG = """
[records]
stock = { service = "a", table = "stock", key_columns = ["sku"], columns = ["qty", "price", "note"] }
"""


def story(lab):
    db = _lab.Postgres(lab, SCHEMA)
    lab.configure(CONFIG + _shop.record_tools("stock") + _shop.take_tool("take", "stock", "qty"), a=db)

    def sell(tx):
        if not lab.control:
            tx.call("take", {"key": "a", "n": 1})
        tx.call("put_stock", {"key": "a", "value": tx.call("get_stock", {"key": "a"}) | {"note": "sold"}})

    _lab.commit(_lab.Cluster(lab).gateway().client(), "sell", sell)
    price = db.one("SELECT price::text FROM stock")
    return price == "10.50", "10.50", price


_lab.main(story)
