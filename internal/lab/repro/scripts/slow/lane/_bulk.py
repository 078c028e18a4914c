"""One database, in which another program's long transaction has updated the rows bulk-0 to bulk-4999."""

import contextlib
import logging
import time

SCHEMA = """CREATE TABLE stock (sku text PRIMARY KEY, qty bigint NOT NULL CHECK (qty >= 0), price int);
    INSERT INTO stock SELECT kind || '-' || i, 1000000 FROM generate_series(0, 4999) i, unnest('{bulk, free}'::text[]) kind;
    CREATE TABLE orders (id text PRIMARY KEY, sku text NOT NULL REFERENCES stock %s); ANALYZE"""
CONFIG = """
services.inventory = { driver = "postgres", url = "${INVENTORY}" }
[records]
stock = { service = "inventory", table = "stock", key_columns = ["sku"], columns = ["qty"] }
orders = { service = "inventory", table = "orders", key_columns = ["id"], columns = ["sku"] }
[tools]
reserve = { records = "stock", op = "add", key = "{sku}", field = "qty", amount = 1, negate = true, min = 0 }
put_order = { records = "orders", op = "put", key = "{id}", value = "order" }
"""


class Shop:
    def __init__(self, lab, more_columns=""):
        self.lab, self.db = lab, lab.database("inventory", SCHEMA % more_columns)
        lab.start(CONFIG)

    @contextlib.asynccontextmanager
    async def open(self):
        import sluice

        logging.getLogger("sluice").setLevel(logging.CRITICAL)
        with sluice.AsyncClient(self.lab.gateways) as self.client:
            await self.order("warm", "free-0")
            yield

    @contextlib.contextmanager
    def holding(self, pattern):
        with self.db.connect() as other, other.transaction():
            other.execute("UPDATE stock SET price = 5 WHERE sku LIKE %s", [pattern])
            yield

    async def order(self, id, sku):
        """Returns how long it took."""

        async def body(tx):
            await tx.call("reserve", {"sku": sku})
            await tx.call("put_order", {"id": id, "order": {"sku": sku}})

        began = time.time()
        await self.client.run(body, id=id, max_attempts=100)
        return time.time() - began
