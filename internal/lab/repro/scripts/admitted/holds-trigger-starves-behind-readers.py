"""A trigger on the stock touches its product's `updated_at`. A workflow checks that there are 2 units, and books.
Meanwhile other bookings, which only get the product, begin to overlap.
The first one's carrier says yes, but its order and its mail wait while they go on.
--control: there is no trigger."""

import _lab
import _shop
import _stream

SCHEMA = """CREATE TABLE stock (sku text PRIMARY KEY, n bigint NOT NULL); INSERT INTO stock VALUES ('pallet', 10);
CREATE TABLE products (sku text PRIMARY KEY, cents int, updated_at timestamptz); INSERT INTO products VALUES ('pallet', 100);"""
TRIGGER = """CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS
  $$BEGIN UPDATE products SET updated_at = now() WHERE sku = NEW.sku; RETURN NEW; END$$;
CREATE TRIGGER touch AFTER UPDATE ON stock FOR EACH ROW EXECUTE FUNCTION touch()"""
CONFIG = """
stock = { service = "a", table = "stock", key_columns = ["sku"], columns = ["n"], held.n = "held", never_refuses = true }
products = { service = "a", table = "products", key_columns = ["sku"], columns = ["cents"] }

[tools.has]
records = "stock"
op = "check"
key = "{key}"
field = "n"
min = "n"
schema.properties = { key.type = "string", n = { type = "integer", minimum = 1 } }
""" + _shop.record_tools("products")


def story(lab):
    shop = _stream.Shop(lab, SCHEMA + ("" if lab.control else TRIGGER), CONFIG, 2)
    shop.ship("o1", "has", key="pallet", n=2)
    assert _lab.until(lambda: shop.web.made("book"), 30)
    shop.keep_shipping("get_products", key="pallet")
    mailed = _lab.until(lambda: "o1" in shop.web.made("mail"), 40)
    return (
        mailed,
        "the booking's mail within 40 s",
        f"mailed: {mailed}, after {len(shop.web.made('book')) - 1} later bookings, parked {shop.gateway.parked()}",
    )


_lab.main(story)
