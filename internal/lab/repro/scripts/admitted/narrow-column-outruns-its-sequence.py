"""An `integer` column takes its numbers from a `bigint` sequence, which is what CREATE SEQUENCE makes. One number is left.
The promise's rehearsal uses that up, the carrier is booked, and the order is parked.
--control: the sequence is AS integer, so the promise is refused."""

import _lab
import _shop
import _stream


def story(lab):
    schema = f"""CREATE SEQUENCE numbers {"AS integer" * lab.control}; SELECT setval('numbers', 2147483646);
    ALTER TABLE orders ADD number integer DEFAULT nextval('numbers')"""
    shop = _stream.Shop(lab, schema, "", 0)
    shipment = shop.ship("o1", "get_orders", key="o1")
    _lab.until(lambda: shipment.value or shop.gateway.parked(), 30)
    bookings, orders = len(shop.web.made("book")), shop.db.one("SELECT count(*) FROM orders")
    return (
        bookings == orders and shipment.value,
        "a booking with its order, or a refusal with neither",
        f"{bookings} bookings, {orders} orders, {shipment.value}, parked {_shop.brief(shop.gateway.parked())}",
    )


_lab.main(story)
