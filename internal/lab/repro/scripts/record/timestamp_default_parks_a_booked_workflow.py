"""One workflow, alone, inserts an order whose table has `created timestamptz(0)
DEFAULT now()`, reads it back, and books a carrier
that takes 2 s. The manual says that such a read aborts the workflow. Instead
the booking stands, and the order and the mail are parked.
--control: the column has full precision, and the workflow aborts whole."""

import _shop
import database_lab

CONFIG = """
[records]
orders = { service = "a", table = "orders", key_columns = ["id"], columns = ["sku", "created"], own_keys = true }
""" + _shop.record_tools("orders")


def story(lab, control):
    db, client = _shop.start(
        lab,
        f"CREATE TABLE orders (id text PRIMARY KEY, sku text, created timestamptz({6 if control else 0}) DEFAULT now())",
        CONFIG,
    )
    lab.stub("/set", slow={"pay": 2})

    def ship(tx):
        tx.call("put_orders", {"key": "o1", "value": {"sku": "pallet"}})
        sku = tx.call("get_orders", {"key": "o1"})["sku"]
        tx.call("book", {"key": "o1"})
        tx.call("mail", {"key": sku})

    shipment = database_lab.Later(lambda: client.run(ship, id="ship"))

    def parked():
        return [p["reason"] for ps in lab.ask("ListParked").values() if isinstance(ps, list) for p in ps]

    assert database_lab.until(lambda: parked() or _shop.made(lab, "mail") or shipment.error, 60)
    print("the caller's error:", shipment.error)
    counts = [len(_shop.made(lab, "pay")), len(db.sql("SELECT id FROM orders")), len(_shop.made(lab, "mail"))]
    return (
        len(set(counts)) == 1 and not parked(),
        "a booking, an order and a mail, or none of them",
        f"[bookings, orders, mails] = {counts}, parked {parked()}",
    )


database_lab.main(story)
