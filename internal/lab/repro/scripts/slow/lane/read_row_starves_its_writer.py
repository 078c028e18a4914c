"""Every order reads one price in the inventory, reserves there, and charges in the ledger. The databases answer 3 ms late.
Another program updates that price's row. It should wait for a batch or two. Instead it waits for up to 5 s,
since each batch shares the row before the last one's lock holder has let go.
--control: the orders do not charge, and so use one database."""

import asyncio
import logging
import time

import _lab
from processes import Link, later

INVENTORY = """CREATE TABLE stock (sku int PRIMARY KEY, qty bigint NOT NULL); INSERT INTO stock SELECT i, 100 FROM generate_series(0, 9999) i;
    CREATE TABLE prices (id text PRIMARY KEY, cents int NOT NULL, note text); INSERT INTO prices VALUES ('freight', 5); ANALYZE"""
LEDGER = "CREATE TABLE accounts (id int PRIMARY KEY, cents bigint NOT NULL); INSERT INTO accounts SELECT i, 100 FROM generate_series(0, 9999) i; ANALYZE"
CONFIG = """
[services]
inventory = { driver = "postgres", url = "${INVENTORY}" }
ledger = { driver = "postgres", url = "${LEDGER}" }
[records]
stock = { service = "inventory", table = "stock", key_columns = ["sku"], columns = ["qty"] }
prices = { service = "inventory", table = "prices", key_columns = ["id"], columns = ["cents"] }
accounts = { service = "ledger", table = "accounts", key_columns = ["id"], columns = ["cents"] }
[tools]
price = { records = "prices", op = "get", key = "{id}" }
reserve = { records = "stock", op = "add", key = "{id}", field = "qty", amount = 1, negate = true }
charge = { records = "accounts", op = "add", key = "{id}", field = "cents", amount = "cents", negate = true }
"""


def story(lab, control):
    import sluice

    logging.getLogger("sluice").setLevel(logging.CRITICAL)
    inventory, ledger = lab.database("inventory", INVENTORY), lab.database("ledger", LEDGER)
    for db in inventory, ledger:
        lab.env[db.name.upper()] = (
            f"postgres://postgres@127.0.0.1:{Link(lab.port(db.primary), 0.003).port}/postgres?sslmode=disable"
        )
    lab.start(CONFIG)
    waits, going = [], True

    def update():
        time.sleep(3)
        with inventory.connect() as other:
            while going:
                began = time.time()
                other.execute("UPDATE prices SET note = 'reviewed'")
                waits.append(round(time.time() - began, 2)), time.sleep(1)

    async def order(client, i):
        async def body(tx):
            price = await tx.call("price", {"id": "freight"})
            await tx.call("reserve", {"id": i})
            control or await tx.call("charge", {"id": i, "cents": price["cents"]})

        await client.run(body, id=f"order-{i}", max_attempts=100)

    async def run():
        with sluice.AsyncClient(lab.gateways) as client:
            await order(client, 9999)
            other, tasks, began = later(update), [], time.time()
            for i in range(6000):
                await asyncio.sleep(began + i / 300 - time.time())
                tasks.append(asyncio.create_task(order(client, i)))
            await asyncio.wait_for(asyncio.gather(*tasks), 30)
            return other

    other = asyncio.run(run())
    going = False
    other.join(10)
    return (
        sum(wait > 1 for wait in waits) < 2,
        "the other program's updates take under 1 s, but for one",
        f"they took {waits} s, beside 20 s of orders",
    )


_lab.main(story)
