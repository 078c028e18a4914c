"""Stock has `updated_at timestamptz(0)` and the usual trigger. A workflow takes a
unit, reads the row back, and books a carrier that takes 2 s. Another has changed
the row in the same second, so the trigger seems to change nothing, and the promise
is made. The booking stands, and the take is parked.
--control: the row was last changed 2 s earlier, and the promise is refused."""

import time

import _lab
import _shop

SCHEMA = """CREATE TABLE stock (sku text PRIMARY KEY, qty bigint NOT NULL, updated_at timestamptz(0));
INSERT INTO stock VALUES ('pallet', 100);
CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN NEW.updated_at := now(); RETURN NEW; END$$;
CREATE TRIGGER touch BEFORE UPDATE ON stock FOR EACH ROW EXECUTE FUNCTION touch()"""
CONFIG = (
    """
[records.stock]
service = "a"
table = "stock"
key_columns = ["sku"]
columns = ["qty", "updated_at"]
held.qty = "held"
sole_writer = true
never_refuses = true
"""
    + _shop.record_tools("stock")
    + _shop.take_tool("take", "stock", "qty")
)


def story(lab):
    db, web = _lab.Postgres(lab, SCHEMA), _shop.Services()
    web.handlers["book"] = lambda _: time.sleep(2)
    lab.configure(CONFIG + web.config, a=db)
    gateway = _lab.Cluster(lab).gateway()
    client = gateway.client()

    def take(tx):
        tx.call("take", {"key": "pallet", "n": 1})

    def ship(tx):
        take(tx)
        tx.call("get_stock", {"key": "pallet"})
        tx.call("book", {"key": "o1"})

    for i in range(5):  # a slow machine may miss the second
        time.sleep((0.55 - time.time()) % 1)  # the column rounds
        _lab.commit(client, f"take-{i}", take)
        time.sleep(2 * lab.control)
        ended = _lab.attempt(client, f"ship-{i}", ship, 10)
        if parked := _shop.brief(gateway.parked()):
            break
    return not parked, "nothing parked", f"bookings {web.made('book')}, parked {parked}, the workflow: {ended}"


_lab.main(story)
