"""Sluice's role lacks a grant, so a submitted order's commit is turned down, and may be tried again. The order has first charged a card.
While the grant is missing, the card must not be charged and refunded again and again (D40a). --control has the grant."""

from _lab import SERVICES, main

SCHEMA = """CREATE ROLE app LOGIN; GRANT ALL ON SCHEMA public TO app; CREATE TABLE orders (id text PRIMARY KEY, item text, number serial);
    GRANT ALL ON orders, orders_number_seq TO app"""
CONFIG = """
[services]
shop = { driver = "postgres", url = "${SHOP}" }

[records]
orders = { service = "shop", table = "orders", key_columns = ["id"], columns = ["item"] }

[tools]
put = { records = "orders", op = "put", key = "{id}", value = "value" }

[tools.charge]
service = "mail"
tier = "reversible"
undo_leaves_trace = false
resources = []
request.path = "/charge"
undo = { path = "/refund", body.id = "{@result.id}" }
""" + SERVICES.split("[tools.book]")[0]


def story(lab, control: bool) -> tuple[bool, object, object]:
    (shop,) = lab.start({"shop": SCHEMA}, CONFIG, gateways=1, role="app")
    lab.worker()
    if not control:
        shop.sql("REVOKE ALL ON orders_number_seq FROM app")
    lab.submit("order", ("charge", {"order": "order"}), ("put", {"id": "order", "value": {"item": "pallet"}}))
    lab.ends("order", 30)
    charges = len(lab.stubs.orders("/charge"))
    print(lab.cli("why", "order")[1])
    shop.sql("GRANT ALL ON orders_number_seq TO app")
    lab.cli("submissions", "retry", "order")
    end = lab.ends("order")
    return (
        charges <= 5 and end == "COMMITTED",
        "a few charges at most, and a commit once the grant is back",
        f"{charges} charges in 30 s, and {end}",
    )


main(story, 100)
