"""A trigger adds each new line to its cart's total, and notes that line in the same UPDATE. A snapshot reads only the total,
and a rival inserts a line. The caller's own INSERT then fails with INVALID, although docs/reports.md lets a trigger add,
and set a column that the snapshot has not used. --control: the trigger does the two in two statements."""

import _shop
import database_lab

SCHEMA = """CREATE TABLE carts (id text PRIMARY KEY, total int, last text); INSERT INTO carts VALUES ('c', 0);
CREATE TABLE lines (id text PRIMARY KEY, cart text, cents int);
CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS
$$BEGIN UPDATE carts SET total = total + NEW.cents, last = NEW.id WHERE id = NEW.cart; RETURN NULL; END$$;
CREATE TRIGGER note AFTER INSERT ON lines FOR EACH ROW EXECUTE FUNCTION note();"""
CONFIG = """
[tools.total]
service = "a"
tier = "read"
resources = ["cart/{id}"]
request = { sql = "SELECT total FROM carts WHERE id = $1", params = ["{id}"] }

[tools.line]
service = "a"
resources = ["line/{id}"]
request = { sql = "INSERT INTO lines VALUES ($1, 'c', 5)", params = ["{id}"] }
"""


def story(lab, control):
    apart = SCHEMA.replace(", last =", " WHERE id = NEW.cart; UPDATE carts SET last =")
    db, client = _shop.start(lab, apart if control else SCHEMA, CONFIG)

    def rival(tx):
        tx.call("line", {"id": "1"})

    def work(tx):
        tx.snapshot(lambda tx: tx.call("total", {"id": "c"}))
        assert database_lab.Later(lambda: client.run(rival, id="rival")).get(30)
        tx.call("line", {"id": "2"})

    (run := database_lab.Later(lambda: client.run(work, id="work"))).get(60)
    assert not run.is_alive()
    return not run.error, "a commit", run.error or "a commit"


database_lab.main(story)
