"""A workflow promises an order that refers to a coupon,
and waits for its carrier. Meanwhile another workflow
commits an irreversible DELETE of that coupon, to which no committed order
refers, and a mail. Sluice's own pin refuses the DELETE.
It is parked for good with the mail behind it, though the pin goes a moment later.
--control: the second workflow runs after the carrier has answered."""

import _shop
import database_lab

SCHEMA = """CREATE TABLE coupons (id text PRIMARY KEY); INSERT INTO coupons VALUES ('spring');
CREATE TABLE orders (id text PRIMARY KEY, coupon text REFERENCES coupons);"""
CONFIG = """
[records]
orders = { service = "a", table = "orders", key_columns = ["id"], columns = ["coupon"], own_keys = true }
campaigns = {}

[tools.withdraw]
service = "a"
tier = "irreversible"
never_refuses = true
schema.additionalProperties = true
resources = ["coupons/{id}"]
request = { sql = "DELETE FROM coupons WHERE id = $1", params = ["{id}"] }
""" + _shop.record_tools("orders", "campaigns")


def story(lab, control):
    db, client = _shop.start(lab, SCHEMA, CONFIG)

    def ship(tx):
        tx.call("put_orders", {"key": "o1", "value": {"coupon": "spring"}})
        tx.call("book", {"key": "o1", "n": 7})  # the stub refuses a 7, so no order ever refers to the coupon

    def end(tx):
        tx.call("put_campaigns", {"key": "spring", "value": "ended"})
        tx.call("withdraw", {"id": "spring"})
        tx.call("mail", {"key": "spring has ended"})

    def parked():
        return [p["reason"] for p in lab.ask("ListParked")["parked"]]

    lab.stub("/set", stuck=[] if control else ["pay"])
    shipment = database_lab.Later(lambda: client.run(ship, id="ship"))
    assert database_lab.until(lambda: shipment.error if control else _shop.arrived(lab, "pay"), 30), shipment.error
    ending = database_lab.Later(lambda: client.run(end, id="end"))
    database_lab.until(lambda: parked() or _shop.made(lab, "mail"), 3)
    lab.stub("/set", stuck=[])
    shipment.get(30)
    assert "422" in str(shipment.error) and ending.get(30), (shipment.error, ending.error)
    mails, coupons = database_lab.until(lambda: _shop.made(lab, "mail"), 12), db.sql("SELECT id FROM coupons")
    return (
        bool(mails) and not coupons and not parked(),
        "after the commit the coupon is gone and the mail is sent",
        f"coupons {coupons}, mails {mails}, parked {parked()}",
    )


database_lab.main(story)
