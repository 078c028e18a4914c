"""An insert that is refused when its workflow runs alone is promised when it
shares a fold. It is booked, and then parked.

One bad order has half of a MATCH FULL foreign key, and another a value that is
too long for a UNIQUE constraint's index.
With --control the same workflows run one at a time.
"""

import random
from concurrent.futures import ThreadPoolExecutor

import _lab
import _shipping

GOOD = {"country": "DE", "zip": "10115", "label": "fragile"}
VALUES = {"good": GOOD, "half": GOOD | {"zip": None}, "long": GOOD | {"label": random.Random(1).randbytes(3000).hex()}}


def test(lab):
    pg, carrier = _lab.Postgres(lab), _shipping.Carrier(lab)
    pg.sql("""
        CREATE TABLE zones (country text, zip text, PRIMARY KEY (country, zip));
        INSERT INTO zones VALUES ('DE', '10115');
        CREATE TABLE orders (id text PRIMARY KEY, country text, zip text, label text,
            FOREIGN KEY (country, zip) REFERENCES zones MATCH FULL, UNIQUE (id, label));""")
    lab.configure(f"""
services.shop = {{ driver = "postgres", url = "{pg.url}" }}
records.orders = {{ service = "shop", table = "orders", key_columns = ["id"], columns = ["country", "zip", "label"], own_keys = true }}
tools.save = {{ records = "orders", op = "put", key = "{{id}}", value = "value" }}
{carrier.config}""")
    print("tools check:", lab.migrate(pg)[1].splitlines()[-1].replace(lab.folder, ""))
    client = lab.cluster()

    def ship(order):
        return _shipping.ship(client, order, ("save", {"id": order, "value": VALUES[order[:4]]}))

    for order in "good-alone", "half-alone", "long-alone":
        print(order + ":", ship(order))
    orders = [f"{({9: 'half', 19: 'long'}).get(n % 20, 'good')}-{n}" for n in range(240)]
    with ThreadPoolExecutor(1 if lab.control else 48) as pool:
        list(pool.map(ship, orders))
    missing, parked = sorted(carrier.booked - set(pg.sql("SELECT id FROM orders").split())), _shipping.reasons(lab)
    print(*parked, sep="\n")
    kinds = {kind: sum(order.startswith(kind) for order in missing) for kind in VALUES}
    return (
        not missing and not parked,
        "a row for each booking",
        f"{len(missing)} bookings with no row {kinds}, and {len(lab.parked())} parked",
    )


_lab.main(test)
