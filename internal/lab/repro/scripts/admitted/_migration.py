"""A migration rules out an order while its carrier is being booked."""

import _lab
import _shop
import psycopg

SCHEMA = """CREATE TABLE stock (sku text PRIMARY KEY, qty bigint NOT NULL); INSERT INTO stock VALUES ('pallet', 10);
CREATE TABLE orders (id text PRIMARY KEY, qty bigint NOT NULL)"""
CONFIG = (
    """
[records]
stock = { service = "a", table = "stock", key_columns = ["sku"], columns = ["qty"], held.qty = "held" }
orders = { service = "a", table = "orders", key_columns = ["id"], columns = ["qty"], own_keys = true }
"""
    + _shop.record_tools("orders")
    + _shop.take_tool("take", "stock", "qty")
)


def story(lab, superuser):
    db, web = _lab.Postgres(lab), _shop.Services()
    superusers = db.url
    if not superuser:
        db.sql("CREATE ROLE shop LOGIN; ALTER DATABASE postgres OWNER TO shop")
        db.url = db.url.replace("postgres@", "shop@")
    db.sql(SCHEMA)
    try:
        lab.configure(CONFIG + web.config, a=db)
    except psycopg.errors.InsufficientPrivilege as refusal:  # whose advice is to have a superuser run the SQL
        assert not superuser and "as a superuser" in str(refusal), refusal
        config, owners = CONFIG + web.config + _lab.database("a", db), db.url
        db.url = superusers
        db.sql("ALTER DEFAULT PRIVILEGES IN SCHEMA public GRANT SELECT, INSERT, DELETE ON TABLES TO shop")
        lab.configure(config, a=db)
        db.url = owners
    gateway = _lab.Cluster(lab).gateway()

    def ship(tx):
        tx.call("take", {"key": "pallet", "n": 6})
        tx.call("put_orders", {"key": "o1", "value": {"qty": 6}})
        tx.call("book", {"key": "o1"})
        tx.call("mail", {"key": "o1"})

    web.slow = not lab.control
    shipment = _lab.Later(_lab.attempt, gateway.client(), "ship", ship, 60)
    assert _lab.until(lambda: web.made("mail" if lab.control else "book"), 30), shipment.value
    migration = _lab.Later(db.tries, "ALTER TABLE orders ADD CHECK (qty <= 5)")
    migration.get(5)  # it may be refused, or wait
    web.slow = False
    _lab.until(lambda: web.made("mail") or gateway.parked(), 40)
    got = (
        web.made("book"),
        db.one("SELECT qty FROM stock"),
        db.one("SELECT count(*) FROM orders"),
        web.made("mail"),
        _shop.brief(gateway.parked()),
    )
    return (
        got == (["o1"], 4, 1, ["o1"], []),
        "the booking with stock 4, its order and its mail, and nothing parked",
        "bookings {}, stock {}, {} orders, mails {}, parked {}".format(*got)
        + f", the migration was {migration.get(5)}",
    )
