"""A workflow reads in one database that an account is open, inserts an order in another, and books a carrier that decides.
While the call is out, another program closes the account, and then cancels all its orders. The order comes after both.
--control: the other program runs after the workflow."""

import _lab
import _shop

CONFIG = """
[records]
customers = { service = "a", table = "customers", key_columns = ["name"], columns = ["open"] }
orders = { service = "b", table = "orders", key_columns = ["id"], columns = ["customer"], own_keys = true }
""" + _shop.record_tools("customers", "orders")


def story(lab):
    accounts = _lab.Postgres(
        lab, "CREATE TABLE customers (name text PRIMARY KEY, open boolean); INSERT INTO customers VALUES ('ann', true)"
    )
    orders, web = _lab.Postgres(lab, "CREATE TABLE orders (id text PRIMARY KEY, customer text)"), _shop.Services()
    lab.configure(CONFIG + web.config, a=accounts, b=orders)
    gateway = _lab.Cluster(lab).gateway()

    def ship(tx):
        if tx.call("get_customers", {"key": "ann"})["open"]:
            tx.call("put_orders", {"key": "o1", "value": {"customer": "ann"}})
            tx.call("book", {"key": "o1"})

    web.slow = not lab.control
    shipment = _lab.Later(_lab.attempt, gateway.client(), "ship", ship, 50)
    assert _lab.until(lambda: shipment.value == "committed" or web.slow and web.made("book"), 30), shipment.value

    def close():
        if accounts.tries("UPDATE customers SET open = false") == "done":
            orders.sql("DELETE FROM orders")

    other = _lab.Later(close)
    other.get(2)  # it may be refused, or wait
    web.slow = False
    shipment.get(55)
    other.get(20)
    got = accounts.one("SELECT open FROM customers"), orders.one("SELECT count(*) FROM orders")
    return got in [(True, 1), (False, 0)], "no order of a closed account", "open {}, {} order".format(*got)


_lab.main(story)
