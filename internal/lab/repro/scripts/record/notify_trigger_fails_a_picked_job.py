"""A worker picks a job from a snapshot's list, which joins the customers. It gets that job and deletes it. Another job
has arrived meanwhile, and the delete fails, since the table has a NOTIFY on INSERT, or a key with ON UPDATE CASCADE.
--control: it has neither."""

import _shop
import database_lab

TABLES = ("jobs", "steps")
SCHEMA = "CREATE TABLE customers (name text PRIMARY KEY); INSERT INTO customers VALUES ('ann');" + "".join(
    f"CREATE TABLE {t} (id text PRIMARY KEY, name text, parent text); INSERT INTO {t} VALUES ('first', 'ann');"
    for t in TABLES
)
HARMLESS = """CREATE FUNCTION wake() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN PERFORM pg_notify('jobs', NEW.id); RETURN NEW; END$$;
CREATE TRIGGER wake AFTER INSERT ON jobs FOR EACH ROW EXECUTE FUNCTION wake();
ALTER TABLE steps ADD FOREIGN KEY (parent) REFERENCES steps ON UPDATE CASCADE;"""
CONFIG = _shop.record_tools(*TABLES) + "".join(
    f"""
[records.{table}]
service = "a"
table = "{table}"
key_columns = ["id"]
columns = ["name"]

[tools.delete_{table}]
records = "{table}"
op = "delete"
key = "{{key}}"

[tools.list_{table}]
service = "a"
tier = "read"
resources = ["open_{table}/{{key}}"]
request = {{ sql = "SELECT id FROM {table} JOIN customers USING (name) WHERE name = $1 ORDER BY id", params = ["{{key}}"] }}
"""
    for table in TABLES
)


def story(lab, control):
    db, client = _shop.start(lab, SCHEMA if control else SCHEMA + HARMLESS, CONFIG)

    def jobs_left(table):
        def add(tx):
            tx.call(f"put_{table}", {"key": "second", "value": {"name": "ann"}})

        def work(tx):
            job = tx.snapshot(lambda tx: tx.call(f"list_{table}", {"key": "ann"}))["rows"][0]["id"]
            assert database_lab.Later(lambda: client.run(add, id=f"add-{table}")).get(30)
            tx.call(f"get_{table}", {"key": job})
            tx.call(f"delete_{table}", {"key": job})

        (run := database_lab.Later(lambda: client.run(work, id=f"work-{table}"))).get(60)
        return db.sql(f"SELECT id FROM {table}"), run.error

    left = [jobs_left(table) for table in TABLES]
    return left == [([("second",)], None)] * 2, "only the second job to be left", left


database_lab.main(story)
