"""A shop whose orders draw their ids."""

from _lab import SERVICES

SCHEMA = """CREATE TABLE orders (id bigserial PRIMARY KEY, customer text NOT NULL); SELECT setval('orders_id_seq', 7654320);
    CREATE TABLE stock (sku text PRIMARY KEY, qty bigint NOT NULL); INSERT INTO stock VALUES ('pallet', 5)"""
CONFIG = (
    """
services.shop = { driver = "postgres", url = "${SHOP}" }
records.stock = { service = "shop", table = "stock", key_columns = ["sku"], columns = ["qty"] }
tools.get = { records = "stock", op = "get", key = "{sku}" }

[tools.create_order]
service = "shop"
draws = "orders.id"
request = { sql = "INSERT INTO orders (id, customer) VALUES ($1, $2)", params = ["{@id}", "{customer}"] }
"""
    + SERVICES.split("[tools.book]")[0]
    + "[tools.send_mail]"
    + SERVICES.split("[tools.send_mail]")[1]
)
