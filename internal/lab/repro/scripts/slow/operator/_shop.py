"""A shop whose order takes stock, charges an account, adds an order and books a carrier that may refuse."""

SCHEMA = """
CREATE TABLE stock (sku text PRIMARY KEY, qty bigint NOT NULL CHECK (qty >= 0));
CREATE TABLE accounts (name text PRIMARY KEY, cents bigint NOT NULL CHECK (cents >= 0));
CREATE TABLE orders (id text PRIMARY KEY, sku text NOT NULL%s);
INSERT INTO stock VALUES ('pallet', 10), ('crate', 10);
INSERT INTO accounts VALUES ('ann', 1000), ('bob', 1000), ('eve', 1000);
"""


def config(pg, stub, stock='held.qty = "held"', accounts="", orders="own_keys = true", more=""):
    return f'''
[services]
shop = {{ driver = "postgres", url = "{pg.url("shop")}" }}
mail = {{ url = "{stub.url}", dedupe = "key", key_lifetime = "24h", cache_buster = "", done.has = ["id"] }}
[services.carrier]
url = "{stub.url}"
dedupe = "key"
key_lifetime = "24h"
cache_buster = ""
remembers_refusals = true
done.has = ["id"]
refused = {{ status = [422], has = ["error"] }}

[records.stock]
service = "shop"
table = "stock"
key_columns = ["sku"]
columns = ["qty"]
{stock}
[records.accounts]
service = "shop"
table = "accounts"
key_columns = ["name"]
columns = ["cents"]
{accounts}
[records.orders]
service = "shop"
table = "orders"
key_columns = ["id"]
columns = ["sku"]
{orders}

[tools]
reserve = {{ records = "stock", op = "add", key = "{{sku}}", field = "qty", amount = "qty", negate = true, min = 0 }}
charge = {{ records = "accounts", op = "add", key = "{{name}}", field = "cents", amount = "cents", negate = true, min = 0 }}
add_order = {{ records = "orders", op = "put", key = "{{id}}", value = "order" }}
book = {{ service = "carrier", decides = true, resources = ["booking/{{order}}"], request.path = "/book", schema.properties.order.type = "string" }}
send_mail = {{ service = "mail", never_refuses = true, resources = [], request.path = "/mail", schema.properties.order.type = "string" }}
{more}
'''


def order(id, name="ann", sku="pallet"):
    return [
        ("reserve", dict(sku=sku, qty=1)),
        ("charge", dict(name=name, cents=100)),
        ("add_order", dict(id=id, order=dict(sku=sku))),
        ("book", dict(order=id)),
        ("send_mail", dict(order=id)),
    ]


def books(pg, name="ann", sku="pallet"):
    qty, cents, orders = pg.sql(
        "shop",
        f"""SELECT (SELECT qty FROM stock WHERE sku = '{sku}'), (SELECT cents FROM accounts WHERE name = '{name}'),
        (SELECT count(*) FROM orders WHERE sku = '{sku}')""",
    ).split("|")
    return dict(stock=int(qty), cents=int(cents), orders=int(orders))
