"""The inventory has an asynchronous standby, which its url lists. Another program holds a stock row for a moment, and an order waits for it.
The standby's stream stalls, and the program lets go. The order must now wait for the standby. Instead it is confirmed at once.
The primary then dies and the standby is promoted: the ledger has the charge, and the inventory has lost the stock's change.
--control: the other program holds another row, and the order begins when that program lets go."""

import time

import _lab
from ports import free_port
from processes import later

CONFIG = """
[services]
inventory = { driver = "postgres", url = "${INVENTORY}" }
ledger = { driver = "postgres", url = "${LEDGER}" }
[records]
stock = { service = "inventory", table = "stock", key_columns = ["sku"], columns = ["qty"] }
accounts = { service = "ledger", table = "accounts", key_columns = ["name"], columns = ["cents"] }
[tools]
reserve = { records = "stock", op = "add", key = "{sku}", field = "qty", amount = 1, negate = true, min = 0 }
charge = { records = "accounts", op = "add", key = "{name}", field = "cents", amount = 1, negate = true, min = 0 }
"""


def story(lab, control):
    inventory = lab.database(
        "inventory",
        "CREATE TABLE stock (sku text PRIMARY KEY, qty bigint NOT NULL, note text);"
        "INSERT INTO stock VALUES ('pallet', 100), ('crate', 100)",
        standby=True,
    )
    ledger = lab.database(
        "ledger",
        "CREATE TABLE accounts (name text PRIMARY KEY, cents bigint NOT NULL); INSERT INTO accounts VALUES ('ann', 100)",
    )
    lab.start(CONFIG)
    client, confirmed = lab.client(), []

    def order(name):
        client.run(
            lambda tx: [tx.call("reserve", {"sku": "pallet"}), tx.call("charge", {"name": "ann"})] and None, id=name
        )
        confirmed.append(name)

    client.run(lambda tx: tx.call("reserve", {"sku": "crate"}) and None, id="first")  # so the inventory coordinates
    order("warm")
    for name in (f"order-{i}" for i in range(5)):  # a round may miss, if a retry of the order meets the stall first
        with inventory.connect() as other, other.transaction():
            other.execute("UPDATE stock SET note = 'counted' WHERE sku = %s", ["crate" if control else "pallet"])
            waiting = None if control else later(order, name)
            time.sleep(0.35)
            inventory.link.delay = 1000
        waiting = waiting or later(order, name)
        waiting.join(2)
        if name in confirmed or name == "order-4":
            break
        inventory.link.delay = 0
        waiting.join(30)
    print(f"{name} was {'' if name in confirmed else 'not '}confirmed while the standby received nothing")
    lab.stop(inventory.primary), inventory.link.move(free_port())
    inventory.sql("SELECT pg_promote()", inventory.standby)
    waiting.join(40), time.sleep(3)
    assert name in confirmed, lab.cli("status")[1]
    taken = 100 - inventory.sql("SELECT qty FROM stock WHERE sku = 'pallet'", inventory.standby)[0][0]
    charged = 100 - ledger.sql("SELECT cents FROM accounts")[0][0]
    print(lab.cli("parked")[1].strip())
    return (
        taken == charged == len(confirmed),
        "every confirmed order is in both databases after the failover",
        f"{len(confirmed)} confirmed, {charged} charged in the ledger, {taken} taken in the inventory",
    )


_lab.main(story)
