"""A booking inserts an order, takes held stock, and adds a ledger entry. Triggers keep a total of orders in the shop, and a total of
entries in the ledger, so the two are equal in every serial order. After the carrier's yes, the take waits for another program's lock
on the stock row. An audit now gets both totals, writes a note, and sends a mail. It must see both or neither (B2, B3, B14, D17, P7).
--one has no ledger: the audit sees the order, and has the earlier epoch. --control leaves out the other program's lock."""

import sys

from _lab import SERVICES, main
from processes import until

ONE = "--one" in sys.argv
COUNTED = """
CREATE TABLE {0}_totals (name text PRIMARY KEY, cents bigint NOT NULL); INSERT INTO {0}_totals VALUES ('ann', 0);
CREATE TABLE {0} (id text PRIMARY KEY, name text NOT NULL, cents bigint NOT NULL);
CREATE FUNCTION add_up() RETURNS trigger LANGUAGE plpgsql AS
  $$BEGIN UPDATE {0}_totals SET cents = cents + NEW.cents WHERE name = NEW.name; RETURN NULL; END$$;
CREATE TRIGGER add_up AFTER INSERT ON {0} FOR EACH ROW EXECUTE FUNCTION add_up();"""
SHOP = (
    COUNTED.format("orders")
    + """
CREATE TABLE stock (sku text PRIMARY KEY, qty bigint NOT NULL); INSERT INTO stock VALUES ('pallet', 10);
CREATE TABLE notes (id text PRIMARY KEY, text text NOT NULL)"""
)
CONFIG = (
    """
[services]
shop = { driver = "postgres", url = "${SHOP}" }
ledger = { driver = "postgres", url = "${LEDGER}" }

[records]
stock = { service = "shop", table = "stock", key_columns = ["sku"], columns = ["qty"], held.qty = "held" }
orders = { service = "shop", table = "orders", key_columns = ["id"], columns = ["name", "cents"], own_rows = true }
ordered = { service = "shop", table = "orders_totals", key_columns = ["name"], columns = ["cents"] }
notes = { service = "shop", table = "notes", key_columns = ["id"], columns = ["text"] }
entries = { service = "ledger", table = "entries", key_columns = ["id"], columns = ["name", "cents"], own_keys = true, never_refuses = true }
charged = { service = "ledger", table = "entries_totals", key_columns = ["name"], columns = ["cents"] }

[tools]
reserve = { records = "stock", op = "add", key = "{sku}", field = "qty", amount = 1, negate = true, min = 0 }
add_order = { records = "orders", op = "put", key = "{id}", value = "value" }
add_entry = { records = "entries", op = "put", key = "{id}", value = "value" }
add_note = { records = "notes", op = "put", key = "{id}", value = "value" }
get_ordered = { records = "ordered", op = "get", key = "{name}" }
get_charged = { records = "charged", op = "get", key = "{name}" }
"""
    + SERVICES
)


def story(lab, control):
    shop, _ = lab.start({"shop": SHOP, "ledger": COUNTED.format("entries")}, CONFIG)
    lab.worker()
    row, ann = {"id": "1", "value": {"name": "ann", "cents": 500}}, {"name": "ann"}
    lab.stubs.slow.add("1")
    lab.submit(
        "booking",
        ("add_order", row),
        ("reserve", {"sku": "pallet"}),
        *[("add_entry", row)] * (not ONE),
        ("book", {"order": "1"}),
    )
    assert until(lambda: lab.stubs.orders("/book"), 20)
    with shop.connect() as other, other.transaction():
        if not control:  # a delivery, in a transaction that takes a while
            other.execute("SET lock_timeout = '3s'")
            other.execute("UPDATE stock SET qty = qty + 5 WHERE sku = 'pallet'")
        lab.stubs.slow.clear()
        until(lambda: shop.sql("SELECT cents FROM orders_totals") == [(500,)], 5)
        if control:
            lab.ends("booking")
        audit = lab.submit(
            "audit",
            ("get_ordered", ann),
            *[("get_charged", ann)] * (not ONE),
            ("add_note", {"id": "n", "value": {"text": "audited"}}),
            ("send_mail", {"order": "audit"}),
        )
        mailed = until(lambda: lab.stubs.orders("/mail"), 3)
        meanwhile = lab.ask("GetOutcome", workflow="booking")["state"]
    assert lab.ends("booking") == lab.ends("audit") == "COMMITTED"
    saw = [answer["cents"] for answer in audit.result() if answer]
    epochs = {id: int(lab.ask("GetOutcome", workflow=id)["epoch"]) for id in ("booking", "audit")}
    due = 500 * (epochs["booking"] < epochs["audit"])
    return (
        set(saw) == {due},
        f"by the epochs {epochs}, the audit sees {due} in every total",
        f"it committed on {dict(zip(('ordered', 'charged'), saw, strict=False))}"
        + f", and its mail left while the booking was {meanwhile}" * bool(mailed),
    )


main(story, 100)
