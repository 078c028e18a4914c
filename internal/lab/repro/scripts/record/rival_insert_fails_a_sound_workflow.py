"""Direct workflows each add 5 to a stock row that may not exist yet, try to
take 1000, catch the refusal, and return. Each would commit
in any serial order. When two race to create one row, one gets "duplicate key",
which is not retried. Nothing else runs or fails.
--control: the rows exist beforehand."""

import time
from concurrent.futures import ThreadPoolExecutor

import _shop
import database_lab

CONFIG = """
[records]
stock = { service = "a", table = "stock", key_columns = ["sku"], columns = ["qty"] }

[tools.add]
records = "stock"
op = "add"
key = "{key}"
field = "qty"
amount = "n"
min = 0
"""


def story(lab, control):
    import sluice

    _, client = _shop.start(
        lab,
        "CREATE TABLE stock (sku text PRIMARY KEY, qty bigint NOT NULL);"
        + control * "INSERT INTO stock SELECT generate_series(0, 9999), 0",
        CONFIG,
    )

    def receive(tx: sluice.Tx, key: str, wait: float) -> str:
        tx.call("add", {"key": key, "n": 5})
        time.sleep(wait)
        try:
            tx.call("add", {"key": key, "n": -1000})
        except sluice.RefusedError:
            return "too few to ship"
        return "shipped"

    def one(i):
        try:
            client.run(lambda tx: receive(tx, str(i // 8), i % 8 * 0.003), id=f"w{i}")
        except sluice.SluiceError as error:
            return repr(error)

    errors, count, end = [], 0, time.time() + (20 if control else 90)
    while not errors and time.time() < end and count < 70000:
        errors, count = list(filter(None, ThreadPoolExecutor(24).map(one, range(count, count + 240)))), count + 240
    return not errors, f"all {count} workflows commit", f"{len(errors)} did not {errors[:1]}"


database_lab.main(story)
