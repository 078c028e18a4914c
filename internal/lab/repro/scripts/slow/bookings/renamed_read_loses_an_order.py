"""An order reads its customer's limit with SQL, inserts its row, takes stock, and books a carrier that may refuse. During the call an operator
applies a file in which that read tool has another name. The file should be refused, or the order should commit. It is parked, with its booking
standing. The reason says that only its late writes may be missing. So the operator takes the stock by hand, and says `done`.
That rolls the order's row back. The workflow is committed and mailed, and has no order.
--control: the file renames the tool that takes the stock instead."""

import re
import threading

import _lab
from processes import until

CONFIG = """
[services]
shop = { driver = "postgres", url = "${SHOP}" }

[records]
stock = { service = "shop", table = "stock", key_columns = ["sku"], columns = ["qty"], held.qty = "held" }
orders = { service = "shop", table = "orders", key_columns = ["request"], columns = ["customer"] }

[tools.reserve]
records = "stock"
op = "add"
key = "{sku}"
field = "qty"
amount = 1
negate = true
min = 0
schema.properties.sku.type = "string"

[tools.credit_limit]
service = "shop"
tier = "read"
resources = ["customers/{name}"]
request = { sql = "SELECT credit FROM customers WHERE name = $1", params = ["{name}"] }
schema.properties.name.type = "string"

[tools.place_order]
records = "orders"
op = "put"
key = "{order}"
value = "row"
schema.properties = { order.type = "string", row.type = "object" }
"""


def story(lab, control):
    shop = _lab.Server(lab, "a").database(
        "shop",
        """
        CREATE TABLE stock (sku text PRIMARY KEY, qty bigint NOT NULL CHECK (qty >= 0)); INSERT INTO stock VALUES ('pallet', 10);
        CREATE TABLE customers (name text PRIMARY KEY, credit bigint NOT NULL); INSERT INTO customers VALUES ('ann', 300);
        CREATE TABLE orders (request text PRIMARY KEY, customer text NOT NULL);""",
    )
    lab.start(CONFIG)
    answered, id = threading.Event(), {"order": "order"}
    lab.stubs.answer = lambda order: answered.wait(30) and 200
    lab.submit(
        "order",
        ("credit_limit", {"name": "ann"}),
        ("place_order", id | {"row": {"customer": "ann"}}),
        ("reserve", {"sku": "pallet"}),
        ("book", id),
        ("send_mail", id),
    )
    assert until(lambda: lab.stubs.asked, 30), lab.cli("why", "order")
    old, new = (
        ("[tools.reserve]", "[tools.take_stock]") if control else ("[tools.credit_limit]", "[tools.get_credit_limit]")
    )
    (file := lab.dir / "new.toml").write_text(lab.cli("config")[1].replace(old, new))
    threading.Timer(2, answered.set).start()  # an ordinary call of 2 s
    print("config apply:", lab.cli("config", "apply", file)[1].strip())
    parked = lab.ended("order", 5) != "COMMITTED" and re.search(r"\b\d+\.\d+\b", lab.parked())
    if parked:
        print("parked:", re.search(r'"reason":\s*"(.*?)(?<!\\)"', lab.cli("parked", "--json")[1])[1])
        shop.sql("SET lock_timeout = 5000; UPDATE stock SET qty = qty - 1")
        print("done:", lab.cli("resolve", parked[0], "done"))
    state = lab.ended("order", 15)
    until(lambda: lab.stubs.orders("/mail"), 5)
    assert lab.stubs.orders() == ["order"]
    orders = shop.one("SELECT count(*) FROM orders")
    got = f"it was {'' if parked else 'not '}parked, and is {state}, with 1 booking, {len(lab.stubs.orders('/mail'))} mail and {orders} orders"
    return (
        not parked and state == "COMMITTED" and orders == 1,
        "the booked workflow commits by itself, with its order",
        got,
    )


_lab.main(story)
