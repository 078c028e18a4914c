"""A trigger on the stock sets its product's `updated_at`, and PostgreSQL's own `suppress_redundant_updates_trigger` is on
the products. Twelve workflows at once get the product, check its stock, put an order and book a carrier. Those whose
first passes share a transaction are all promised, since the second update is skipped. The carrier accepts them. Each
second pass is then refused for the others' read of the product, for ever (B1, B2, D14i, D14k).
A trigger whose update has `AND updated_at IS DISTINCT FROM now()` does the same.
--control: redundant updates are not suppressed."""

import _shop
import database_lab

SCHEMA = """CREATE TABLE products (sku text PRIMARY KEY, price int, updated_at timestamptz);
CREATE TABLE stock (sku text PRIMARY KEY, qty bigint NOT NULL); CREATE TABLE orders (id text PRIMARY KEY, price int);
INSERT INTO products VALUES ('pallet', 5); INSERT INTO stock VALUES ('pallet', 1000);
CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS
$$BEGIN UPDATE products SET updated_at = now() WHERE sku = NEW.sku; RETURN NULL; END$$;
CREATE TRIGGER touch AFTER UPDATE ON stock FOR EACH ROW EXECUTE FUNCTION touch();"""
SUPPRESS = (
    "CREATE TRIGGER z BEFORE UPDATE ON products FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger();"
)
CONFIG = """
[records]
products = { service = "a", table = "products", key_columns = ["sku"], columns = ["price"] }
stock = { service = "a", table = "stock", key_columns = ["sku"], columns = ["qty"], held.qty = "held", never_refuses = true }
orders = { service = "a", table = "orders", key_columns = ["id"], columns = ["price"], own_keys = true }

[tools.in_stock]
records = "stock"
op = "check"
key = "{key}"
field = "qty"
min = 1
""" + _shop.record_tools("products", "orders")
ORDERS = 12


def story(lab, control):
    db, client = _shop.start(lab, SCHEMA if control else SCHEMA + SUPPRESS, CONFIG)

    def ship(key):
        def work(tx):
            product = tx.call("get_products", {"key": "pallet"})
            tx.call("in_stock", {"key": "pallet"})
            tx.call("put_orders", {"key": key, "value": product})
            tx.call("book", {"key": key})
            tx.call("mail", {"key": key})

        return client.run(work, id=key)

    runs = [database_lab.Later(ship, f"order-{n}") for n in range(ORDERS)]
    database_lab.until(lambda: len(_shop.made(lab, "mail")) == ORDERS, 25)
    booked, mailed, stored = len(_shop.made(lab, "pay")), len(_shop.made(lab, "mail")), len(db.sql("TABLE orders"))
    errors = {str(run.error) for run in runs if run.error}
    return (
        booked == stored == mailed == ORDERS,
        f"{ORDERS} bookings, orders and mails",
        f"{booked} bookings, {stored} orders, {mailed} mails, parked {lab.ask('ListParked')}, errors {errors}",
    )


database_lab.main(story)
