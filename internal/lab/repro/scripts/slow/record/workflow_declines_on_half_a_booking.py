"""A booking inserts an order in the shop, and takes held money and adds an entry in the ledger. Triggers keep a total in each database, so the two
are equal in every serial order. Nothing declares `own_rows`. After the carrier's yes, the take waits for another program's lock on the account.
An audit writes a note, reads it back, gets both totals, and fails if they differ. It must never fail (D20, D40, B2).
--control leaves out the other program's lock."""

from _lab import SERVICES, main
from processes import until

COUNTED = """
CREATE TABLE {0}_totals (name text PRIMARY KEY, cents bigint NOT NULL); INSERT INTO {0}_totals VALUES ('ann', 0);
CREATE TABLE {0} (id text PRIMARY KEY, name text NOT NULL, cents bigint NOT NULL);
CREATE FUNCTION add_up() RETURNS trigger LANGUAGE plpgsql AS
  $$BEGIN UPDATE {0}_totals SET cents = cents + NEW.cents WHERE name = NEW.name; RETURN NULL; END$$;
CREATE TRIGGER add_up AFTER INSERT ON {0} FOR EACH ROW EXECUTE FUNCTION add_up();"""
SHOP = COUNTED.format("orders") + "CREATE TABLE notes (id text PRIMARY KEY, text text NOT NULL)"
LEDGER = (
    COUNTED.format("entries")
    + "CREATE TABLE accounts (name text PRIMARY KEY, cents bigint NOT NULL); INSERT INTO accounts VALUES ('ann', 9000)"
)
CONFIG = (
    """
[services]
shop = { driver = "postgres", url = "${SHOP}" }
ledger = { driver = "postgres", url = "${LEDGER}" }

[records]
orders = { service = "shop", table = "orders", key_columns = ["id"], columns = ["name", "cents"] }
ordered = { service = "shop", table = "orders_totals", key_columns = ["name"], columns = ["cents"] }
notes = { service = "shop", table = "notes", key_columns = ["id"], columns = ["text"] }
accounts = { service = "ledger", table = "accounts", key_columns = ["name"], columns = ["cents"], held.cents = "held" }
entries = { service = "ledger", table = "entries", key_columns = ["id"], columns = ["name", "cents"], own_keys = true, never_refuses = true }
charged = { service = "ledger", table = "entries_totals", key_columns = ["name"], columns = ["cents"] }

[tools]
charge = { records = "accounts", op = "add", key = "{name}", field = "cents", amount = 500, negate = true, min = 0 }
add_order = { records = "orders", op = "put", key = "{id}", value = "value" }
add_entry = { records = "entries", op = "put", key = "{id}", value = "value" }
add_note = { records = "notes", op = "put", key = "{id}", value = "value" }
get_note = { records = "notes", op = "get", key = "{id}" }
get_ordered = { records = "ordered", op = "get", key = "{name}" }
get_charged = { records = "charged", op = "get", key = "{name}" }
"""
    + SERVICES
)


def story(lab, control):
    import sluice

    shop, ledger = lab.start({"shop": SHOP, "ledger": LEDGER}, CONFIG)
    row, ann = {"id": "1", "value": {"name": "ann", "cents": 500}}, {"name": "ann"}

    def audit(tx: sluice.Tx) -> str:
        tx.call("add_note", {"id": "n", "value": {"text": "audited"}})
        tx.call("get_note", {"id": "n"})
        ordered, charged = tx.call("get_ordered", ann)["cents"], tx.call("get_charged", ann)["cents"]
        if ordered != charged:
            raise sluice.Fail(f"ordered {ordered}, but charged {charged}")
        return "equal"

    (audit,) = lab.worker(audit)
    lab.stubs.slow.add("1")
    lab.submit("booking", ("add_order", row), ("charge", ann), ("add_entry", row), ("book", {"order": "1"}))
    assert until(lambda: lab.stubs.orders("/book"), 20)
    with ledger.connect() as other, other.transaction():
        if not control:  # a deposit, in a transaction that takes a while
            other.execute("SET lock_timeout = '3s'")
            other.execute("UPDATE accounts SET cents = cents + 100 WHERE name = 'ann'")
        lab.stubs.slow.clear()
        until(lambda: shop.sql("SELECT cents FROM orders_totals") == [(500,)], 5)
        if control:
            lab.ends("booking")
        audit.options(id="audit").start()
        lab.ends("audit", 3)
    assert lab.ends("booking") == "COMMITTED"
    state, outcome = lab.ends("audit"), lab.ask("GetOutcome", workflow="audit")
    return state == "COMMITTED", "the audit commits", f"it is {state}: {outcome.get('error', {}).get('message')}"


main(story, 100)
