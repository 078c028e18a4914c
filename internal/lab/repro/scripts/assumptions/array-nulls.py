"""With the server's setting array_nulls = off, no take from a table that has a foreign key can be promised.

With --control the setting is on.
"""

import _lab
import _shipping


def test(lab):
    pg, carrier = (
        _lab.Postgres(lab, settings=["array_nulls=" + ("on" if lab.control else "off")]),
        _shipping.Carrier(lab),
    )
    pg.sql("""
        CREATE TABLE suppliers (name text PRIMARY KEY);
        INSERT INTO suppliers VALUES ('acme');
        CREATE TABLE stock (sku text PRIMARY KEY, qty bigint NOT NULL, supplier text REFERENCES suppliers);
        INSERT INTO stock VALUES ('pallet', 10, 'acme');""")
    lab.configure(f"""
services.inventory = {{ driver = "postgres", url = "{pg.url}", retry_timeout = "10s" }}
records.stock = {{ service = "inventory", table = "stock", key_columns = ["sku"], columns = ["qty"], held.qty = "held" }}
tools.reserve = {{ records = "stock", op = "add", key = "pallet", field = "qty", amount = 1, negate = true, min = 0 }}
{carrier.config}""")
    print("tools check:", lab.migrate(pg)[1].splitlines()[-1].replace(lab.folder, ""))
    ended = _shipping.ship(lab.cluster(), "order-1", ("reserve", {}), patience=40)
    return ended == "committed", "the only workflow to commit", ended


_lab.main(test)
