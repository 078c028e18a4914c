"""An order checks that its customer is not overdrawn (`min = 0`), takes stock, and books a carrier that may refuse. The tables are those of
docs/services.md, with the SQL that `sluice tools check` prints. During the call another workflow posts a fee, which overdraws the account.
That workflow should wait. It commits, the booking stands, and the order is parked with no stock taken.
--outside: another program posts the fee. It should get the error 23514.
--control: the check asks for `min = 1`."""

import sys
import threading

import _lab
from processes import until

CONFIG = """
[services]
shop = { driver = "postgres", url = "${SHOP}" }

[records]
stock = { service = "shop", table = "stock", key_columns = ["sku"], columns = ["qty"], held.qty = "held" }
accounts = { service = "shop", table = "accounts", key_columns = ["name"], columns = ["cents"], held.cents = "held" }

[tools]
reserve = { records = "stock", op = "add", key = "{sku}", field = "qty", amount = 1, negate = true, min = 0, schema.properties.sku.type = "string" }
in_good_standing = { records = "accounts", op = "check", key = "{name}", field = "cents", min = MIN, schema.properties.name.type = "string" }
adjust = { records = "accounts", op = "add", key = "{name}", field = "cents", amount = "cents", schema.properties = { name.type = "string", cents.type = "integer" } }
"""


def story(lab, control):
    shop = _lab.Server(lab, "a").database(
        "shop",
        """
        CREATE TABLE stock (sku text PRIMARY KEY, qty bigint NOT NULL); INSERT INTO stock VALUES ('pallet', 10);
        CREATE TABLE accounts (name text PRIMARY KEY, cents bigint NOT NULL); INSERT INTO accounts VALUES ('ann', 300);""",
    )
    lab.start(CONFIG.replace("MIN", "1" if control else "0"))
    answered = threading.Event()
    lab.stubs.answer = lambda order: answered.wait(30) and 200
    lab.submit(
        "order",
        ("in_good_standing", {"name": "ann"}),
        ("reserve", {"sku": "pallet"}),
        ("book", {"order": "order"}),
        ("send_mail", {"order": "order"}),
    )
    assert until(lambda: lab.stubs.asked, 30), lab.cli("why", "order")
    print("during the call, ann has (cents, held):", shop.sql("SELECT cents, held FROM accounts")[0])
    if "--outside" in sys.argv:
        print(
            "the other program's fee is",
            "accepted" if shop.tries("UPDATE accounts SET cents = cents - 500") else "refused",
        )
    else:
        lab.submit("fee", ("adjust", {"name": "ann", "cents": -500}))
        print("the fee's workflow is", lab.ended("fee", 1.5))
    answered.set()
    state = lab.ended("order", 15)
    qty, parked = shop.one("SELECT qty FROM stock"), lab.parked()
    print(parked)
    got = f"bookings {lab.stubs.orders()}, the order is {state}, {'its writes are' if 'cannot be made' in parked else 'nothing is'} parked, the stock is {qty}, mails {lab.stubs.orders('/mail')}"
    assert lab.stubs.orders() == ["order"]
    return state == "COMMITTED" and qty == 9, "the booked order commits, and the stock is 9", got


_lab.main(story)
