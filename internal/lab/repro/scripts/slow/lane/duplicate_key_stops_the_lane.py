"""A table has a second unique column. One workflow puts 200 new rows there, and one of them repeats a value of that column.
The database must refuse that workflow, and go on. Instead every commit on the database waits until the service's time-out.
A batch of many small workflows with 200 new rows among them does the same.
--control: the workflow puts 150 rows, with the same duplicate."""

import time

import _lab
import processes
from processes import later

SCHEMA = """CREATE TABLE stock (sku text PRIMARY KEY, qty bigint NOT NULL); INSERT INTO stock VALUES ('pallet', 1000000);
    CREATE TABLE parcels (id text PRIMARY KEY, barcode text NOT NULL UNIQUE); INSERT INTO parcels VALUES ('old', 'taken')"""
CONFIG = """
services.inventory = { driver = "postgres", url = "${INVENTORY}" }
[records]
stock = { service = "inventory", table = "stock", key_columns = ["sku"], columns = ["qty"] }
parcels = { service = "inventory", table = "parcels", key_columns = ["id"], columns = ["barcode"] }
[tools]
reserve = { records = "stock", op = "add", key = "{sku}", field = "qty", amount = 1, negate = true, min = 0 }
put_parcel = { records = "parcels", op = "put", key = "{id}", value = "parcel" }
"""


def story(lab, control):
    import sluice

    db = lab.database("inventory", SCHEMA)
    lab.start(CONFIG)
    client, waits, going = lab.client(), [], True

    def sell():
        while going:
            began = time.time()
            client.run(lambda tx: tx.call("reserve", {"sku": "pallet"}), id=f"sale-{len(waits)}")
            waits.append(time.time() - began), time.sleep(0.05)

    def load(tx, name):
        for i in range(150 if control else 200):
            tx.call("put_parcel", {"id": f"{name}-{i}", "parcel": {"barcode": "taken" if i == 7 else f"{name}-{i}"}})

    seller = later(sell)
    assert processes.until(lambda: len(waits) >= 20, 40)
    warm = len(waits)
    for name in ("first", "second"):
        began = time.time()
        try:
            client.run(lambda tx: load(tx, name), id=name)
            raise AssertionError("a duplicate has committed")
        except sluice.CommitRefusedError as error:
            print(f"{name}: refused after {time.time() - began:.1f} s: {error.reason}")
        time.sleep(1)
    going = False
    seller.join(30)
    tries = lab.tail(db.primary, 1 << 28).count("ERROR:  duplicate key")
    slow = [round(wait, 1) for wait in waits[warm:] if wait > 5]
    return (
        not slow,
        "sales of another table go on beside two refused workflows",
        f"sales that took over 5 s: {slow}; the duplicates were sent {tries} times",
    )


_lab.main(story)
