"""The standby lags, so a sale of the last pallet is on the primary and is not confirmed. Another workflow gets the row. Then the primary dies,
another program sells that pallet on the promoted standby, and the sale fails. No run may have seen its write (P33, B12, D7, D14p).
Nothing is declared: no `chains`, and no `accept_lost_commits`. --control has no failover: the standby catches up instead."""

import signal

from _lab import SERVICES, main
from processes import later, until

SCHEMA = """CREATE TABLE stock (sku text PRIMARY KEY, qty bigint NOT NULL, buyer text NOT NULL);
    INSERT INTO stock VALUES ('pallet', 1, 'nobody'), ('crate', 1, 'nobody')"""
CONFIG = (
    """
[services.shop]
driver = "postgres"
url = "${SHOP}"

[records]
stock = { service = "shop", table = "stock", key_columns = ["sku"], columns = ["qty", "buyer"] }

[tools]
get = { records = "stock", op = "get", key = "{sku}" }
put = { records = "stock", op = "put", key = "{sku}", value = "value" }

[tools.invoice]
service = "mail"
tier = "reversible"
undo_leaves_trace = false
resources = ["invoice/{order}"]
request.path = "/invoice"
undo = { path = "/void", body.id = "{@result.id}" }
"""
    + SERVICES
)


def story(lab, control):
    import sluice

    (shop,) = lab.start({"shop": SCHEMA}, CONFIG, standbys=["shop"])
    lab.worker()
    ends, shown = {}, []

    def sell(tx, sku):
        if tx.call("get", {"sku": sku})["qty"] < 1:
            raise sluice.Fail("sold out")
        tx.call("put", {"sku": sku, "value": {"qty": 0, "buyer": "ann"}})

    def bill(tx):
        shown.append(buyer := tx.call("get", {"sku": "pallet"})["buyer"])
        tx.call("invoice", {"order": buyer})

    def run(id, function):
        try:
            lab.app.run(function, id=id)
            ends[id] = "committed"
        except Exception as error:
            ends[id] = f"failed ({error})"

    run("first", lambda tx: sell(tx, "crate"))
    shop.link.cut = True
    later(run, "sale", lambda tx: sell(tx, "pallet"))
    assert until(lambda: shop.sql("SELECT buyer FROM stock WHERE sku = 'pallet'") == [("ann",)], 10, 0.01)
    later(run, "bill", bill)
    until(lambda: lab.stubs.orders("/invoice"), 2)
    assert "sale" not in ends
    if control:
        shop.link.cut = False
    else:
        for name in lab.gateways:  # only so that the other program is sure to come first
            lab.signal(name, signal.SIGSTOP)
        shop.fail_over()
        shop.sql("UPDATE stock SET qty = 0, buyer = 'bob' WHERE sku = 'pallet' AND qty = 1")
        for name in lab.gateways:
            lab.signal(name, signal.SIGCONT)
    assert until(lambda: len(ends) == 3, 60), ends
    return (
        ends["sale"] == "committed" or "ann" not in shown,
        "no run is shown the buyer ann unless the sale commits",
        f"the sale {ends['sale']}; the other workflow's runs were shown {shown}, and the service got invoices for {lab.stubs.orders('/invoice')}",
    )


main(story, 100)
