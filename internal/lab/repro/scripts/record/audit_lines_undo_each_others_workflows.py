"""Two workflows each take their own seat, reversibly, and then add a line to an audit table, by an INSERT without resources.
A trigger of the seats adds lines there too. So one workflow is undone and runs again, as are all but one of any number.
--control drops the trigger."""

import threading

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
    both, runs = threading.Barrier(2), []

    def book(seat):
        def work(tx):
            runs.append(seat)
            tx.call("take", {"id": seat})
            if runs.count(seat) == 1:
                both.wait(30)
            tx.call("log", {"what": "booked"})

        return client.run(work, id=seat)

    for run in [database_lab.Later(book, seat) for seat in "12"]:
        assert run.get(60), run.error
    return len(runs) == 2, "one run of each", runs


database_lab.main(story)
