"""An order's trigger copies its total to its invoice. A snapshot reads the invoice at 100, and a rival adds 50 to that.
The caller gets the order and puts 110. That commits, and the 50 are lost, whether the snapshot has used `get` or SQL.
--control: the caller repeats the snapshot's read."""

import _shop
import database_lab

READS = {"ann": "get_invoices", "bob": "invoice"}
SCHEMA = """CREATE TABLE orders (id text PRIMARY KEY, cents int); INSERT INTO orders VALUES ('ann', 100), ('bob', 100);
CREATE TABLE invoices (id text PRIMARY KEY, cents int); INSERT INTO invoices TABLE orders;
CREATE FUNCTION bill() RETURNS trigger LANGUAGE plpgsql AS
$$BEGIN UPDATE invoices SET cents = NEW.cents WHERE id = NEW.id; RETURN NULL; END$$;
CREATE TRIGGER bill AFTER UPDATE ON orders FOR EACH ROW EXECUTE FUNCTION bill();"""
CONFIG = """
[records]
orders = { service = "a", table = "orders", key_columns = ["id"], columns = ["cents"] }
invoices = { service = "a", table = "invoices", key_columns = ["id"], columns = ["cents"] }

[tools.invoice]
service = "a"
tier = "read"
resources = ["invoices/{key}"]
request = { sql = "SELECT cents FROM invoices WHERE id = $1", params = ["{key}"] }
""" + _shop.record_tools("orders", "invoices")


def story(lab, control):
    db, client = _shop.start(lab, SCHEMA, CONFIG)

    def billed(key, read):
        def cents(tx, tool=read):
            answer = tx.call(tool, {"key": key})
            return answer.get("rows", [answer])[0]["cents"]

        def surcharge(tx):
            tx.call("put_invoices", {"key": key, "value": {"cents": cents(tx, "get_invoices") + 50}})

        def amend(tx):
            seen = tx.snapshot(cents)
            assert database_lab.Later(lambda: client.run(surcharge, id=f"surcharge-{key}")).get(30)
            tx.call("get_orders", {"key": key})
            tx.call("put_orders", {"key": key, "value": {"cents": (cents(tx) if control else seen) + 10}})

        (run := database_lab.Later(lambda: client.run(amend, id=f"amend-{key}"))).get(60)
        assert run.value or "snapshot" in str(run.error), run.error
        return db.sql(f"SELECT cents FROM invoices WHERE id = '{key}'")[0][0]

    totals = {read: billed(key, read) for key, read in READS.items()}
    return set(totals.values()) <= {150, 160}, "each invoice at 150 or 160", totals


database_lab.main(story)
