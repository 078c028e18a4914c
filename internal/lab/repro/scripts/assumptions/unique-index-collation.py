"""Two inserts are promised whose keys a case-insensitive unique index takes as
equal. Both are booked, and one is parked.

With --control the same rule is an index on lower(ref), and both workflows are refused before they book.
"""

from concurrent.futures import ThreadPoolExecutor

import _lab
import _shipping


def test(lab):
    pg, carrier = _lab.Postgres(lab), _shipping.Carrier(lab, delay=2)
    pg.sql(f"""
        CREATE COLLATION any_case (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
        CREATE TABLE orders (ref text PRIMARY KEY, pallets int NOT NULL);
        CREATE UNIQUE INDEX one_in_any_case ON orders ({"lower(ref)" if lab.control else "ref COLLATE any_case"});""")
    lab.configure(f"""
services.shop = {{ driver = "postgres", url = "{pg.url}" }}
records.orders = {{ service = "shop", table = "orders", key_columns = ["ref"], columns = ["pallets"], sole_writer = true }}
tools.save = {{ records = "orders", op = "put", key = "{{ref}}", value = "value" }}
{carrier.config}""")
    print("tools check:", lab.check()[1].strip().replace(lab.folder, ""))
    client = lab.cluster()
    with ThreadPoolExecutor() as pool:
        print(
            *pool.map(
                lambda ref: _shipping.ship(client, ref, ("save", {"ref": ref, "value": {"pallets": 2}})),
                ["PO-17", "po-17"],
            ),
            sep="\n",
        )
    rows, parked = pg.sql("SELECT ref FROM orders ORDER BY 1").split(), _shipping.reasons(lab)
    right = not parked and rows == sorted(carrier.booked)
    return right, "a row for each booking", f"bookings for {sorted(carrier.booked)}, rows for {rows}, parked: {parked}"


_lab.main(test)
