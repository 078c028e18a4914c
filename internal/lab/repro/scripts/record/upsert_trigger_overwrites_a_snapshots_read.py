"""A BEFORE INSERT trigger turns the insert of a key that exists into an update. A snapshot reads a price at 100, and a rival adds 50.
The caller inserts a price of 110. That commits, and the 50 are lost. --control: the caller repeats the snapshot's read."""

import _shop
import database_lab

SCHEMA = """CREATE TABLE prices (id text PRIMARY KEY, cents int); INSERT INTO prices VALUES ('p', 100);
CREATE FUNCTION upsert() RETURNS trigger LANGUAGE plpgsql AS
$$BEGIN UPDATE prices SET cents = NEW.cents WHERE id = NEW.id; IF FOUND THEN RETURN NULL; END IF; RETURN NEW; END$$;
CREATE TRIGGER upsert BEFORE INSERT ON prices FOR EACH ROW EXECUTE FUNCTION upsert();"""
CONFIG = """
[tools.price]
service = "a"
tier = "read"
resources = ["price/{id}"]
request = { sql = "SELECT cents FROM prices WHERE id = $1", params = ["{id}"] }

[tools.store]
service = "a"
resources = ["price/{id}"]
request = { sql = "INSERT INTO prices VALUES ($1, $2)", params = ["{id}", "{cents}"] }
"""


def story(lab, control):
    db, client = _shop.start(lab, SCHEMA, CONFIG)

    def cents(tx):
        return tx.call("price", {"id": "p"})["rows"][0]["cents"]

    def rival(tx):
        tx.call("store", {"id": "p", "cents": cents(tx) + 50})

    def work(tx):
        seen = tx.snapshot(cents)
        assert database_lab.Later(lambda: client.run(rival, id="rival")).get(30)
        tx.call("store", {"id": "p", "cents": (cents(tx) if control else seen) + 10})

    (run := database_lab.Later(lambda: client.run(work, id="work"))).get(60)
    assert run.value or "snapshot" in str(run.error), run.error
    price = db.sql("SELECT cents FROM prices")[0][0]
    return price in (150, 160), "a price of 150 or 160", price


database_lab.main(story)
