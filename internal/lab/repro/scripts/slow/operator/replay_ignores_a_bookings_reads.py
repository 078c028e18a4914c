"""A lost order has read that its account is open. On the restored database, the shop closes that account, which has no orders there.

The manual says that the replay stops at a workflow that read a row which has changed. It makes the order, and reports success.
--control: the order has no deciding call.
"""

from _lab import Cluster, Postgres, Stub, main, say, until
from _shop import SCHEMA, config
from launch import CONTROL

MORE = """account = { records = "customers", op = "get", key = "{name}" }
[records.customers]
service = "shop"
table = "customers"
key_columns = ["name"]
columns = ["open"]
"""


def story():
    pg, stub = Postgres(), Stub()
    pg.create(
        "shop",
        SCHEMA % ""
        + "CREATE TABLE customers (name text PRIMARY KEY, open bool NOT NULL); INSERT INTO customers VALUES ('ann', true);",
    )
    pg.install(cfg := config(pg, stub, more=MORE))
    c = Cluster(cfg)
    c.commit("before", ("charge", dict(name="bob", cents=1)))
    dump = pg.dump("shop")
    last = ("send_mail" if CONTROL else "book"), dict(order="o1")
    answers = c.commit(
        "o1", ("account", dict(name="ann")), ("add_order", dict(id="o1", order=dict(sku="pallet"))), last
    )
    assert answers[0]["answer"]["value"] == {"open": True}

    pg.load("shop", dump)
    pg.sql("shop", "UPDATE customers SET open = false WHERE NOT EXISTS (SELECT FROM orders)")
    until("the loss is named", c.parked)
    say(said := c.cli("replay", "shop").text)
    is_open, orders = pg.sql("shop", "SELECT open, (SELECT count(*) FROM orders) FROM customers").split("|")
    assert is_open == "f"
    return (
        orders == "0" and "has changed" in said,
        "a stop at customers/ann",
        f"{orders} order of a closed account, and {said.splitlines()[-1][:40]!r}",
    )


main(story)
