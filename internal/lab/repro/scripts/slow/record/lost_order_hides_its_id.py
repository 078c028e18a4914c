"""A restore loses an order whose drawn id has been mailed. The replay stops, and says to move the sequence "past all the lost ids". So some command
must show that id, or Sluice must move the sequence itself (D14e). --control gives the id as an argument, with no draw."""

import json

from _drawn import CONFIG, SCHEMA
from _lab import main
from processes import until

PLAIN = """
[tools.insert_order]
service = "shop"
request = { sql = "INSERT INTO orders (id, customer) VALUES ($1, $2)", params = ["{id}", "{customer}"] }
"""


def story(lab, control):
    (shop,) = lab.start({"shop": SCHEMA}, CONFIG + PLAIN, gateways=1)
    lab.worker()
    lab.app.run(lambda tx: tx.call("create_order", {"customer": "ann"}), id="first")
    shop.back_up()

    def order(tx):
        if control:
            tx.call("insert_order", {"id": (id := 7654399), "customer": "bob"})
        else:
            id = tx.call("create_order", {"customer": "bob"})["id"]
        tx.call("send_mail", {"order": id})

    lab.app.run(order, id="second")
    (id,) = until(lambda: lab.stubs.orders("/mail"), 10)
    shop.restore()
    assert (parked := until(lab.parked, 30))
    shown = [
        json.dumps(parked),
        lab.cli("parked")[1],
        *[lab.cli("lost", p["effect"])[1] for p in parked],
        lab.cli("why", "second")[1],
        lab.cli("history", "show", "second")[1],
    ]
    shown += [lab.cli("replay", "shop")[1], lab.cli("replay", "--inexact", "shop")[1]]
    right = any(str(id) in text for text in shown) or shop.sql(f"SELECT 1 FROM orders WHERE id = {id}")
    return (
        bool(right),
        f"`parked`, `lost`, `why`, `history` or `replay` to show the id {id}",
        "that" if right else f"none does. The replay with --inexact says: {shown[-1]}",
    )


main(story, 100)
