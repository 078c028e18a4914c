"""An operator follows the changelog from 0.4.0, by way of 0.5.0, while a promise of 0.4.0 is open.
It holds units, has read in two databases, has pinned a parent, and has read back a row whose default will differ.
It must finish, others must go on beside the old guard, and the SQL of the new `sluice tools check` must leave nothing of that guard.
--control: the promise ends before the upgrade."""

import time

import _lab
import _shop
from _releases import build_old

SHOP = """CREATE TABLE customers (name text PRIMARY KEY, open boolean); INSERT INTO customers VALUES ('ann', true);
CREATE TABLE stock (sku text PRIMARY KEY, qty bigint NOT NULL CHECK (qty >= 0)); INSERT INTO stock VALUES ('pallet', 10);
CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN new.edition := (SELECT n FROM edition); RETURN new; END $$;
CREATE TABLE edition AS SELECT 1 AS n; CREATE TABLE orders (id text PRIMARY KEY, customer text REFERENCES customers, edition int);
CREATE TRIGGER stamp BEFORE INSERT ON orders FOR EACH ROW EXECUTE FUNCTION stamp()"""
CONFIG = """
[records]
customers = { service = "a", table = "customers", key_columns = ["name"], columns = ["open"] }
stock = { service = "a", table = "stock", key_columns = ["sku"], columns = ["qty"], held.qty = "held" }
orders = { service = "a", table = "orders", key_columns = ["id"], columns = ["customer", "edition"], own_keys = true, never_refuses = true }
tariffs = { service = "b", table = "tariffs", key_columns = ["zone"], columns = ["cents"] }
"""
CONFIG += _shop.record_tools("customers", "orders", "tariffs") + _shop.take_tool("take", "stock", "qty")
LEFT = """SELECT (SELECT count(*) FROM pg_trigger WHERE tgname ~ '^sluice_room_(keep|read|pinned)')
    + (SELECT count(*) FROM pg_constraint WHERE contype = 'f' AND conrelid::regclass::text ~ 'sluice_pins')"""


def story(lab):
    new, old, last = lab.binary, build_old(lab.dir / "old", "0.4.0"), build_old(lab.dir / "last")
    web = _shop.Services()
    a, b = (
        _lab.Postgres(lab, SHOP),
        _lab.Postgres(
            lab,
            "CREATE TABLE tariffs AS SELECT 'north' AS zone, 5 AS cents; ALTER TABLE tariffs ADD PRIMARY KEY (zone)",
        ),
    )

    def late(key):
        return lambda tx: (tx.call("take", {"key": "pallet", "n": 1}), tx.call("book", {"key": key}))

    def whole(key):
        def ship(tx):
            tx.call("get_customers", {"key": "ann"})
            tx.call("get_tariffs", {"key": "north"})
            tx.call("put_orders", {"key": key, "value": {"customer": "ann"}})
            tx.call("get_orders", {"key": key})
            late(key)(tx)

        return ship

    lab.binary = old
    lab.configure(CONFIG + web.config, a=a, b=b)
    cluster = _lab.Cluster(lab)
    first = cluster.gateway()
    web.slow = not lab.control
    _lab.Later(_lab.attempt, first.client(), "open", whole("open"), 100)
    assert _lab.until(lambda: web.made("book"), 30) and a.one(LEFT) > 0 and b.one(LEFT) > 0
    assert _lab.until(lambda: web.slow or a.sql("TABLE orders"), 30)
    a.sql("UPDATE edition SET n = 2")

    def restart_with(binary, gateway):
        for i, replica in enumerate(cluster.replicas):
            replica.stop()
            cluster.replicas[i] = lab.spawn(f"upgraded{i}", binary, *replica.args[1:])
            assert _lab.until(lambda i=i: lab.cli("replica", cluster.peers[i], patience=5)[0], 30)
        lab.binary = binary
        successor = cluster.gateway()
        gateway.process.stop()
        return successor

    gateway = restart_with(last, first)
    assert _lab.until(lambda: gateway.cli("upgrade", "finish")[0], 40, 1), gateway.cli("upgrade", "finish")
    time.sleep(30)  # as the manual says
    gateway = restart_with(new, gateway)
    web.slow = False
    _lab.until(lambda: a.sql("TABLE orders"), 70)
    got = {"the open one": a.sql("TABLE orders"), "a late one": _lab.attempt(gateway.client(), "late", late("late"))}

    lab.configure(CONFIG + web.config, a=a, b=b)
    assert _lab.until(lambda: gateway.cli("upgrade", "finish")[0], 40, 1), gateway.cli("upgrade", "finish")
    got["afterwards"] = [
        _lab.attempt(gateway.client(), "early", whole("early")),
        _lab.attempt(gateway.client(), "later", late("later")),
    ]
    got |= {
        "stock": a.sql("SELECT qty, held FROM stock"),
        "left of the old guard": a.one(LEFT) + b.one(LEFT),
        "parked": gateway.parked(),
    }
    want = {
        "the open one": [("open", "ann", 1)],
        "a late one": "committed",
        "afterwards": ["committed"] * 2,
    }
    want |= {"stock": [(6, 0)], "left of the old guard": 0, "parked": []}
    return got == want, want, got


_lab.main(story)
