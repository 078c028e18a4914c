"""A workflow adds a line to an audit table, by an INSERT without resources. It then takes a seat, reversibly, and a trigger adds
a line about that. The call fails with INVALID, although neither reads the table. --control drops the trigger."""

import _shop
import database_lab

SCHEMA = """CREATE TABLE seats (id text PRIMARY KEY, taken bool); INSERT INTO seats VALUES ('1', false), ('2', false);
CREATE TABLE audit (what text);
CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN INSERT INTO audit VALUES (NEW.id); RETURN NULL; END$$;
CREATE TRIGGER audit AFTER UPDATE ON seats FOR EACH ROW EXECUTE FUNCTION audit();"""
CONFIG = """
[tools.log]
service = "a"
request = { sql = "INSERT INTO audit VALUES ($1)", params = ["{what}"] }

[tools.take]
service = "a"
tier = "reversible"
resources = ["seat/{id}"]
request = { sql = "UPDATE seats SET taken = true WHERE id = $1", params = ["{id}"] }
undo_leaves_trace = false
undo = { sql = "UPDATE seats SET taken = false WHERE id = $1", params = ["{id}"] }
"""


def story(lab, control):
    db, client = _shop.start(lab, SCHEMA, CONFIG)
    if control:
        db.sql("DROP TRIGGER audit ON seats")

    def work(tx):
        tx.call("log", {"what": "asked for a seat"})
        tx.call("take", {"id": "1"})

    (run := database_lab.Later(lambda: client.run(work, id="work"))).get(60)
    assert not run.is_alive()
    return not run.error, "a commit", run.error or "a commit"


database_lab.main(story)
