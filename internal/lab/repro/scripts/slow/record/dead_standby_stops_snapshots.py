"""Every commit is confirmed, so the standby has them all. Then the standby is stopped, as for maintenance, and a report asks for a snapshot.
No commit is waiting, so the manual says that it is answered. --control reads once between the last commit and the stop."""

import time

from _lab import main
from processes import later

SCHEMA = "CREATE TABLE stock (sku text PRIMARY KEY, qty bigint NOT NULL); INSERT INTO stock VALUES ('pallet', 10)"
CONFIG = """
[services]
shop = { driver = "postgres", url = "${SHOP}" }
[records]
stock = { service = "shop", table = "stock", key_columns = ["sku"], columns = ["qty"] }
[tools]
get = { records = "stock", op = "get", key = "{sku}" }
put = { records = "stock", op = "put", key = "{sku}", value = "value" }
"""


def story(lab, control):
    (shop,) = lab.start({"shop": SCHEMA}, CONFIG, standbys=["shop"], gateways=1)
    lab.worker()
    reports = []

    def report():
        reports.append(lab.app.run(lambda tx: tx.snapshot(lambda tx: tx.call("get", {"sku": "pallet"})["qty"])).value)

    lab.app.run(lambda tx: tx.call("put", {"sku": "pallet", "value": {"qty": 9}}) and None)
    if control:
        report()
        reports.clear()
    time.sleep(3)
    lab.stop(shop.standby)
    time.sleep(3)
    later(report).join(20)
    return reports == [9], "the report [9] while the standby is down", reports


main(story, 100)
