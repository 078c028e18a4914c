"""A snapshot gets a row, which a rival then changes. The caller gets and deletes another row, whose delete cannot reach
the first: an order beside another order's line, or a job whose trigger only notifies. Both deletes fail as INVALID.
--control: the tables have no cascade and no trigger."""

import _shop
import database_lab

SCHEMA = """CREATE TABLE orders (id text PRIMARY KEY, n int); INSERT INTO orders VALUES ('old', 0), ('new', 0);
CREATE TABLE lines (id text PRIMARY KEY, n int, of_order text); INSERT INTO lines VALUES ('new-1', 0, 'new');
CREATE TABLE jobs (id text PRIMARY KEY, n int); INSERT INTO jobs VALUES ('old', 0);"""
HARMLESS = """ALTER TABLE lines ADD FOREIGN KEY (of_order) REFERENCES orders ON DELETE CASCADE;
CREATE FUNCTION wake() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN PERFORM pg_notify('jobs', OLD.id); RETURN NULL; END$$;
CREATE TRIGGER wake AFTER DELETE ON jobs FOR EACH ROW EXECUTE FUNCTION wake();"""
CONFIG = """
[records]
orders = { service = "a", table = "orders", key_columns = ["id"], columns = ["n"] }
lines = { service = "a", table = "lines", key_columns = ["id"], columns = ["n"] }
jobs = { service = "a", table = "jobs", key_columns = ["id"], columns = ["n"] }

[tools]
delete_orders = { records = "orders", op = "delete", key = "{key}" }
delete_jobs = { records = "jobs", op = "delete", key = "{key}" }
""" + _shop.record_tools("orders", "lines", "jobs")


def story(lab, control):
    _, client = _shop.start(lab, SCHEMA if control else SCHEMA + HARMLESS, CONFIG)

    def line(tx):
        return tx.call("get_lines", {"key": "new-1"})

    def change(tx):
        tx.call("put_lines", {"key": "new-1", "value": {"n": line(tx)["n"] + 1}})

    def error_of_delete(table):
        def work(tx):
            tx.snapshot(line)
            assert database_lab.Later(lambda: client.run(change, id=f"change-{table}")).get(30)
            tx.call(f"get_{table}", {"key": "old"})
            tx.call(f"delete_{table}", {"key": "old"})

        (run := database_lab.Later(lambda: client.run(work, id=f"work-{table}"))).get(60)
        return run.error

    errors = [error_of_delete(table) for table in ("orders", "jobs")]
    return errors == [None, None], "both deletes to commit", errors


database_lab.main(story)
