"""Two workflows each keep the rule "at most one order for a customer": they count
the order log with a SQL read, insert an order, and book a carrier that decides.
The log's trigger is on the orders' partition. The second runs while the first
one's call is out, and both commit. No other program writes.
--control: the same trigger is on the partitioned table."""

import _lab
import _shop

SCHEMA = """CREATE TABLE orders (id text PRIMARY KEY, customer text NOT NULL) PARTITION BY RANGE (id);
CREATE TABLE recent PARTITION OF orders DEFAULT; CREATE TABLE order_log (customer text);
CREATE FUNCTION log_order() RETURNS trigger LANGUAGE plpgsql AS
  $$BEGIN INSERT INTO order_log VALUES (NEW.customer); RETURN NULL; END$$;
CREATE TRIGGER log_order AFTER INSERT ON %s FOR EACH ROW EXECUTE FUNCTION log_order()"""
CONFIG = """
[records]
orders = { service = "a", table = "orders", key_columns = ["id"], columns = ["customer"], sole_writer = true, never_refuses = true }

[tools.count]
service = "a"
tier = "read"
resources = ["customer/{customer}"]
request = { sql = "SELECT count(*) AS n FROM order_log WHERE customer = $1", params = ["{customer}"] }
"""


def story(lab):
    db, web = _lab.Postgres(lab, SCHEMA % ("orders" if lab.control else "recent")), _shop.Services()
    lab.configure(CONFIG + _shop.record_tools("orders") + web.config, may_refuse=r"\bpartition\b", a=db)
    client = _lab.Cluster(lab).gateway().client()

    def ship(tx):
        if tx.call("count", {"customer": "ann"})["rows"][0]["n"] == 0:
            tx.call("put_orders", {"key": tx.id, "value": {"customer": "ann"}})
            tx.call("book", {"key": tx.id})

    web.slow = True
    first = _lab.Later(_lab.attempt, client, "o1", ship, 60)
    assert _lab.until(lambda: first.value or web.made("book"), 30), first.error
    second = _lab.Later(_lab.attempt, client, "o2", ship, 60)
    _lab.until(lambda: second.value or len(web.made("book")) == 2, 6)
    web.slow = False
    ended = first.get(60), second.get(60)
    orders = [r[0] for r in db.sql("SELECT id FROM orders ORDER BY 1")]
    return (
        lab.control <= len(orders) <= 1 and orders == web.made("book"),
        "at most one order, with its booking",
        f"orders {orders}, bookings {web.made('book')}, the workflows: {ended}",
    )


_lab.main(story)
