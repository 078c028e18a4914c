"""A trigger keeps an order's count of lines. One workflow in twenty reads an order, adds a line to it, and charges in the ledger.
The others only reserve and charge. No two share a row. Each such amendment makes its whole batch commit one workflow at a time,
so the lane falls behind 300 workflows a second and stays there. The databases answer 1 ms late.
--control: the amendment does not read its order."""

import asyncio
import logging
import time

import _lab
from processes import Link

INVENTORY = """CREATE TABLE stock (sku int PRIMARY KEY, qty bigint NOT NULL); INSERT INTO stock SELECT i, 100 FROM generate_series(0, 4999) i;
    CREATE TABLE orders (id int PRIMARY KEY, status text NOT NULL, lines int NOT NULL); INSERT INTO orders SELECT i, 'open', 0 FROM generate_series(0, 4999) i;
    CREATE TABLE lines (id int PRIMARY KEY, order_id int NOT NULL REFERENCES orders);
    CREATE FUNCTION count_line() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN UPDATE orders SET lines = lines + 1 WHERE id = NEW.order_id; RETURN NULL; END $$;
    CREATE TRIGGER count_line AFTER INSERT ON lines FOR EACH ROW EXECUTE FUNCTION count_line(); ANALYZE"""
LEDGER = "CREATE TABLE accounts (id int PRIMARY KEY, cents bigint NOT NULL); INSERT INTO accounts SELECT i, 100 FROM generate_series(0, 4999) i; ANALYZE"
CONFIG = """
[services]
inventory = { driver = "postgres", url = "${INVENTORY}" }
ledger = { driver = "postgres", url = "${LEDGER}" }
[records]
stock = { service = "inventory", table = "stock", key_columns = ["sku"], columns = ["qty"] }
orders = { service = "inventory", table = "orders", key_columns = ["id"], columns = ["status"] }
lines = { service = "inventory", table = "lines", key_columns = ["id"], columns = ["order_id"] }
accounts = { service = "ledger", table = "accounts", key_columns = ["id"], columns = ["cents"] }
[tools]
reserve = { records = "stock", op = "add", key = "{id}", field = "qty", amount = 1, negate = true }
get_order = { records = "orders", op = "get", key = "{id}" }
put_line = { records = "lines", op = "put", key = "{id}", value = "line" }
charge = { records = "accounts", op = "add", key = "{id}", field = "cents", amount = 1, negate = true }
"""


def story(lab, control):
    import sluice

    logging.getLogger("sluice").setLevel(logging.CRITICAL)
    for name, schema in ("inventory", INVENTORY), ("ledger", LEDGER):
        link = Link(lab.port(lab.database(name, schema).primary), 0.001)
        lab.env[name.upper()] = f"postgres://postgres@127.0.0.1:{link.port}/postgres?sslmode=disable"
    lab.start(CONFIG)

    async def order(client, i):
        async def body(tx):
            if i % 20:
                await tx.call("reserve", {"id": i})
            else:
                control or await tx.call("get_order", {"id": i})
                await tx.call("put_line", {"id": i, "line": {"order_id": i}})
            await tx.call("charge", {"id": i})

        began = time.time()
        await client.run(body, id=f"order-{i}", max_attempts=100)
        return time.time() - began

    async def run():
        with sluice.AsyncClient(lab.gateways) as client:
            await order(client, 4980), await order(client, 4999)
            tasks, began = [], time.time()
            for i in range(3600):
                await asyncio.sleep(began + i / 300 - time.time())
                tasks.append(asyncio.create_task(order(client, i)))
            rate = sum(task.done() for task in tasks) / (time.time() - began)
            await asyncio.wait(tasks, timeout=20)
            return rate, sorted(20 if task.cancel() else task.result() for task in tasks)

    rate, waits = asyncio.run(run())
    median = waits[len(waits) // 2]
    return (
        median < 2,
        "the lane carries 300 workflows a second",
        f"{rate:.0f} a second, and a median wait of {median:.2f} s",
    )


_lab.main(story)
