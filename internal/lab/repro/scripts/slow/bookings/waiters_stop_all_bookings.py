"""One booking's call has no answer. It has read `rates` with SQL, so that table stays locked. A program tries to update a rate every 3 s, and each
try gives up after 15 s. Orders that use no rate should go on, but for a turn of 10 s in each minute. Each try gets its own turn, so none is booked.
--control: the program tries once, and waits."""

import time

import _lab
from processes import later, until

CONFIG = """
[services]
shop = { driver = "postgres", url = "${SHOP}" }

[records]
customers = { service = "shop", table = "customers", key_columns = ["name"], columns = ["open"] }
stock = { service = "shop", table = "stock", key_columns = ["sku"], columns = ["qty"], held.qty = "held" }

[tools]
customer = { records = "customers", op = "get", key = "{name}", schema.properties.name.type = "string" }
reserve = { records = "stock", op = "add", key = "pallet", field = "qty", amount = 1, negate = true, min = 0 }
rate = { service = "shop", tier = "read", isolation = "claim", resources = ["rates/north"], request.sql = "SELECT cents FROM rates WHERE zone = 'north'" }
"""


def story(lab, control):
    shop = _lab.Server(lab, "a").database(
        "shop",
        """
        CREATE TABLE customers (name text PRIMARY KEY, open bool NOT NULL); INSERT INTO customers SELECT 'c' || i, true FROM generate_series(0, 999) i;
        CREATE TABLE rates (zone text PRIMARY KEY, cents int NOT NULL); INSERT INTO rates VALUES ('north', 5), ('south', 7);
        CREATE TABLE stock (sku text PRIMARY KEY, qty bigint NOT NULL CHECK (qty >= 0)); INSERT INTO stock VALUES ('pallet', 1000);""",
    )
    lab.start(CONFIG)
    lab.stubs.answer = lambda order: 500 if order == "o0" else 200

    def order(i):
        return lab.submit(f"o{i}", ("customer", {"name": f"c{i}"}), ("reserve", {}), ("book", {"order": f"o{i}"}))

    lab.submit("o0", ("rate", {}), ("reserve", {}), ("book", {"order": "o0"}))
    assert until(lambda: lab.stubs.asked, 30)
    update = f"SET lock_timeout = '{0 if control else 15}s'; UPDATE rates SET cents = 8 WHERE zone = 'south'"
    for second in range(75):
        if second == 0 or second % 3 == 0 and not control:
            later(shop.tries, update)
        if second >= 5:
            order(second)
        time.sleep(1)
        if second % 10 == 9:
            print(f"{second + 1} s: {len(lab.stubs.orders())} bookings")
    booked = len(lab.stubs.orders())
    if booked < 35:
        print(lab.cli("why", "o20")[1])
    return booked >= 35, "most of 70 other orders are booked", f"{booked} are"


_lab.main(story, 150)
