"""A trigger that takes 0.2 s adds to one row, and logs the action 'create'. The database is busy, and another program has an open
update of another row. The insert waits until that program ends, for a lock on the whole table. --control logs 'new' instead."""

import threading

import _shop
import database_lab

SCHEMA = """CREATE TABLE totals (id text PRIMARY KEY, n int); INSERT INTO totals VALUES ('ann', 0), ('bob', 0);
CREATE TABLE orders (customer text); CREATE TABLE log (action text);
CREATE FUNCTION tally() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN UPDATE totals SET n = n + 1 WHERE id = NEW.customer;
INSERT INTO log VALUES ('%s'); PERFORM pg_sleep(0.2); RETURN NULL; END$$;
CREATE TRIGGER tally AFTER INSERT ON orders FOR EACH ROW EXECUTE FUNCTION tally();"""
CONFIG = """
[tools.order]
service = "a"
request = { sql = "INSERT INTO orders VALUES ($1)", params = ["{customer}"] }
"""


def story(lab, control):
    db, client = _shop.start(lab, SCHEMA % ("new" if control else "create"), CONFIG)
    over = threading.Event()

    def keep_busy():
        with db.connect() as busy:
            while not over.wait(0.002):
                busy.execute("SELECT pg_current_xact_id()")

    def work(tx):
        tx.call("order", {"customer": "ann"})

    database_lab.Later(keep_busy)
    with db.connect() as other:
        other.execute("BEGIN; UPDATE totals SET n = 5 WHERE id = 'bob'")
        run = database_lab.Later(lambda: client.run(work, id="work"))
        run.get(60)
        waits = run.is_alive()
        other.execute("COMMIT")
    assert run.get(30), run.error
    over.set()
    return not waits, "a commit beside the other program", "a wait" if waits else "a commit"


database_lab.main(story)
