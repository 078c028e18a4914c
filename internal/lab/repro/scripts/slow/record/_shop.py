"""A shop with an inventory and a ledger."""

from _lab import SERVICES

SCHEMAS = {
    "inventory": "CREATE TABLE stock (sku text PRIMARY KEY, qty bigint NOT NULL); INSERT INTO stock SELECT 's' || i, 1000 FROM generate_series(0, 99) i",
    "ledger": "CREATE TABLE accounts (name text PRIMARY KEY, cents bigint NOT NULL); INSERT INTO accounts SELECT 'a' || i, 1000 FROM generate_series(0, 99) i",
}
CONFIG = (
    """
[services]
inventory = { driver = "postgres", url = "${INVENTORY}" }
ledger = { driver = "postgres", url = "${LEDGER}" }

[records]
stock = { service = "inventory", table = "stock", key_columns = ["sku"], columns = ["qty"], held.qty = "held" }
accounts = { service = "ledger", table = "accounts", key_columns = ["name"], columns = ["cents"], held.cents = "held" }

[tools]
reserve = { records = "stock", op = "add", key = "{sku}", field = "qty", amount = 1, negate = true, min = 0 }
charge = { records = "accounts", op = "add", key = "{name}", field = "cents", amount = 1, negate = true, min = 0 }
"""
    + SERVICES
)


def ship(lab, order, row=0):
    lab.submit(order, ("reserve", {"sku": f"s{row}"}), ("charge", {"name": f"a{row}"}), ("send_mail", {"order": order}))


def mailed(lab, prefix=""):
    return [order for order in lab.stubs.orders("/mail") if order.startswith(prefix)]
