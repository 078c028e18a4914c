"""A trigger copies each new row of a price history to its product. A snapshot reads the price at 100, and a rival adds 50.
The caller records a price of 110, by an INSERT or by a function that makes one. That commits, and the 50 are lost.
--control: the caller repeats the snapshot's read."""

import _shop
import database_lab

WRITES = {"insert": "INSERT INTO history VALUES ($1, $2)", "function": "SELECT set_price($1, $2)"}
SCHEMA = """CREATE TABLE prices (id text PRIMARY KEY, cents int); CREATE TABLE history (id text, cents int);
INSERT INTO prices VALUES ('insert', 100), ('function', 100);
CREATE FUNCTION latest() RETURNS trigger LANGUAGE plpgsql AS
$$BEGIN UPDATE prices SET cents = NEW.cents WHERE id = NEW.id; RETURN NULL; END$$;
CREATE TRIGGER latest AFTER INSERT ON history FOR EACH ROW EXECUTE FUNCTION latest();
CREATE FUNCTION set_price(text, int) RETURNS void LANGUAGE sql AS 'INSERT INTO history VALUES ($1, $2)';"""
CONFIG = """
[records]
prices = { service = "a", table = "prices", key_columns = ["id"], columns = ["cents"] }

[tools.price]
service = "a"
tier = "read"
resources = ["price/{key}"]
request = { sql = "SELECT cents FROM prices WHERE id = $1", params = ["{key}"] }
""" + _shop.record_tools("prices")
for name, sql in WRITES.items():
    CONFIG += f"""
[tools.{name}]
service = "a"
resources = ["price/{{key}}"]
request = {{ sql = "{sql}", params = ["{{key}}", "{{cents}}"] }}
"""


def story(lab, control):
    db, client = _shop.start(lab, SCHEMA, CONFIG)

    def priced(key):
        def cents(tx):
            return tx.call("price", {"key": key})["rows"][0]["cents"]

        def surcharge(tx):
            tx.call("put_prices", {"key": key, "value": {"cents": tx.call("get_prices", {"key": key})["cents"] + 50}})

        def amend(tx):
            seen = tx.snapshot(cents)
            assert database_lab.Later(lambda: client.run(surcharge, id=f"surcharge-{key}")).get(30)
            tx.call(key, {"key": key, "cents": (cents(tx) if control else seen) + 10})

        (run := database_lab.Later(lambda: client.run(amend, id=f"amend-{key}"))).get(60)
        assert run.value or "snapshot" in str(run.error), run.error
        return db.sql(f"SELECT cents FROM prices WHERE id = '{key}'")[0][0]

    prices = {write: priced(write) for write in WRITES}
    return set(prices.values()) <= {150, 160}, "each price at 150 or 160", prices


database_lab.main(story)
