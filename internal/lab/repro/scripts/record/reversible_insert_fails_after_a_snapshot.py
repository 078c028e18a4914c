"""A history trigger copies each new hold by EXECUTE. A workflow takes a snapshot of a price, and then inserts a hold, reversibly.
It fails with INVALID, although nothing else runs and the price has not changed. --control leaves the snapshot out."""

import _shop
import database_lab

SCHEMA = """CREATE TABLE prices (id text PRIMARY KEY, cents int); INSERT INTO prices VALUES ('p', 100);
CREATE TABLE holds (id text PRIMARY KEY); CREATE TABLE holds_history (id text);
CREATE FUNCTION keep() RETURNS trigger LANGUAGE plpgsql AS
$$BEGIN EXECUTE format('INSERT INTO %I SELECT ($1).*', TG_TABLE_NAME || '_history') USING NEW; RETURN NULL; END$$;
CREATE TRIGGER keep AFTER INSERT ON holds FOR EACH ROW EXECUTE FUNCTION keep();"""
CONFIG = """
[tools.price]
service = "a"
tier = "read"
resources = ["price/{id}"]
request = { sql = "SELECT cents FROM prices WHERE id = $1", params = ["{id}"] }

[tools.hold]
service = "a"
tier = "reversible"
resources = ["hold/{id}"]
request = { sql = "INSERT INTO holds VALUES ($1)", params = ["{id}"] }
undo_leaves_trace = false
undo = { sql = "DELETE FROM holds WHERE id = $1", params = ["{id}"] }
"""


def story(lab, control):
    db, client = _shop.start(lab, SCHEMA, CONFIG)

    def work(tx):
        if not control:
            tx.snapshot(lambda tx: tx.call("price", {"id": "p"}))
        tx.call("hold", {"id": "h"})

    (run := database_lab.Later(lambda: client.run(work, id="work"))).get(60)
    assert not run.is_alive()
    return not run.error, "a commit", run.error or "a commit"


database_lab.main(story)
