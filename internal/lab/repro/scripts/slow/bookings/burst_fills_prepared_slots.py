"""Orders read their customer, take stock in one database, charge an account in another, and book a carrier that may refuse.
The server has the guide's `max_prepared_transactions = 16`. Sluice means to keep 8 for the second passes, and to have further promises wait.
The orders queue for 2 s behind one booking that reads the stock. They then pass that test together, and their read locks take all 16.
Each booked order needs one more to commit, and no read lock ends before that. Nothing is parked, and nothing ever moves again.
--control: the orders arrive 100 ms apart, with no queue, and wait their turns."""

import time

import _lab
from processes import until

ORDERS = 60
CONFIG = """
[services]
inventory = { driver = "postgres", url = "${INVENTORY}" }
ledger = { driver = "postgres", url = "${LEDGER}" }

[records]
customers = { service = "inventory", table = "customers", key_columns = ["name"], columns = ["open"] }
stock = { service = "inventory", table = "stock", key_columns = ["sku"], columns = ["qty"], held.qty = "held" }
accounts = { service = "ledger", table = "accounts", key_columns = ["name"], columns = ["cents"], held.cents = "held" }

[tools]
customer = { records = "customers", op = "get", key = "{name}", schema.properties.name.type = "string" }
stock = { records = "stock", op = "get", key = "{sku}", schema.properties.sku.type = "string" }
reserve = { records = "stock", op = "add", key = "{sku}", field = "qty", amount = 1, negate = true, min = 0, schema.properties.sku.type = "string" }
charge = { records = "accounts", op = "add", key = "{name}", field = "cents", amount = 1, negate = true, min = 0, schema.properties.name.type = "string" }
"""


def story(lab, control):
    server = _lab.Server(lab, "a", prepared=16)
    inventory = server.database(
        "inventory",
        """
        CREATE TABLE customers (name text PRIMARY KEY, open bool NOT NULL); INSERT INTO customers SELECT 'c' || i, true FROM generate_series(0, 999) i;
        CREATE TABLE stock (sku text PRIMARY KEY, qty bigint NOT NULL); INSERT INTO stock VALUES ('pallet', 1000);""",
    )
    server.database(
        "ledger",
        """
        CREATE TABLE accounts (name text PRIMARY KEY, cents bigint NOT NULL); INSERT INTO accounts SELECT 'c' || i, 100 FROM generate_series(0, 999) i;""",
    )
    lab.start(CONFIG)
    lab.stubs.answer = lambda order: time.sleep(2 if order.startswith("first") else 1) or 200

    def booked():
        return [id for id in lab.stubs.orders() if id.startswith("o")]

    def mailed():
        return lab.stubs.orders("/mail")

    def look():
        return (
            f"{len(booked())} bookings, {1000 - inventory.one('SELECT qty FROM stock')} pallets taken, "
            f"{len(mailed())} mails, {inventory.one('SELECT count(*) FROM pg_prepared_xacts')} prepared transactions"
        )

    for wave in range(1 if control else 4):  # the race is lost in most waves
        if not control:
            lab.submit(f"first{wave}", ("stock", {"sku": "pallet"}), ("book", {"order": f"first{wave}"}))
            assert until(lambda: f"first{wave}" in lab.stubs.asked, 30)
        for i in range(wave * ORDERS, (wave + 1) * ORDERS):
            name, id = {"name": f"c{i}"}, {"order": f"o{i}"}
            lab.submit(
                f"o{i}",
                ("customer", name),
                ("reserve", {"sku": "pallet"}),
                ("charge", name),
                ("book", id),
                ("send_mail", id),
            )
            time.sleep(0.1 if control else 0)
        while (before := len(mailed())) < (wave + 1) * ORDERS:
            if not until(lambda: len(mailed()) > before, 45):
                print(lab.cli("why", booked()[-1])[1], lab.parked())
                return (
                    False,
                    "each booked order commits, and the rest wait their turn",
                    "after 45 s with no progress, " + look(),
                )
    return True, "each booked order commits, and the rest wait their turn", look()


_lab.main(story)
