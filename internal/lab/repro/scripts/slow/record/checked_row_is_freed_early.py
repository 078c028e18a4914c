"""A booking only checks that a depot has at least one slot, and adds an order in the ledger, which is 30 ms away. Another program takes all the slots
away if the depot has no orders, and tries again after the error 23514. It must see the order (P6, P17, D14k).
--control has the booking `get` the row instead."""

from _lab import SERVICES, main
from processes import until

CONFIG = (
    """
[services]
inventory = { driver = "postgres", url = "${INVENTORY}" }
ledger = { driver = "postgres", url = "${LEDGER}" }

[records]
depots = { service = "inventory", table = "depots", key_columns = ["name"], columns = ["slots"], held.slots = "held" }
orders = { service = "ledger", table = "orders", key_columns = ["id"], columns = ["depot"], own_keys = true }

[tools]
has_slots = { records = "depots", op = "check", key = "{name}", field = "slots", min = 1 }
get_depot = { records = "depots", op = "get", key = "{name}" }
add_order = { records = "orders", op = "put", key = "{id}", value = "value" }
"""
    + SERVICES
)
SCHEMAS = {
    "inventory": "CREATE TABLE depots (name text PRIMARY KEY, slots bigint NOT NULL); INSERT INTO depots SELECT 'd' || i, 5 FROM generate_series(0, 5) i",
    "ledger": "CREATE TABLE orders (id text PRIMARY KEY, depot text NOT NULL)",
}


def story(lab, control):
    import threading

    import psycopg

    inventory, ledger = lab.start(SCHEMAS, CONFIG, far=["ledger"])
    lab.worker()
    lab.links["ledger"].delay, missed = 0.03, []
    for i, name in enumerate(f"d{i}" for i in range(6)):
        steps = [
            ("get_depot" if control else "has_slots", {"name": name}),
            ("add_order", {"id": name, "value": {"depot": name}}),
        ]
        lab.stubs.slow.add(name)
        lab.submit(name, *steps[:: 1 if i % 2 else -1], ("book", {"order": name}))
        assert until(lambda: name in lab.stubs.orders("/book"), 20)
        threading.Timer(0.2, lab.stubs.slow.clear).start()
        with inventory.connect() as session, ledger.connect() as orders:

            def close_if_unused():
                try:
                    with session.transaction() as closing:
                        session.execute(f"UPDATE depots SET slots = 0 WHERE name = '{name}'")
                        if orders.execute(f"SELECT count(*) FROM orders WHERE depot = '{name}'").fetchone()[0]:
                            raise psycopg.Rollback(closing)
                    return True
                except psycopg.errors.CheckViolation:
                    return False

            assert until(close_if_unused, 20, 0.005)
        assert lab.ends(name) == "COMMITTED"
        missed += inventory.sql(f"SELECT name FROM depots WHERE name = '{name}' AND slots = 0")
    return not missed, "no depot that has an order is closed for having none", f"{len(missed)} of 6 were: {missed}"


main(story, 110)
