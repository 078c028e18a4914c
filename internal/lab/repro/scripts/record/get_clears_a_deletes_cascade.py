"""A clean-up sees in a snapshot that a row has no children. Another workflow adds one. The clean-up gets the row
and deletes it, and the child goes too: by a cascade within one table, by a trigger, or where a function has counted.
--control: the clean-up does not get the row."""

import _shop
import database_lab

SCHEMA = """CREATE TABLE folders (id text PRIMARY KEY, name text, parent text REFERENCES folders ON DELETE CASCADE);
CREATE TABLE carts (id text PRIMARY KEY, name text); CREATE TABLE items (cart text);
CREATE FUNCTION sweep() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN DELETE FROM items WHERE cart = OLD.id; RETURN OLD; END$$;
CREATE TRIGGER sweep AFTER DELETE ON carts FOR EACH ROW EXECUTE FUNCTION sweep();
CREATE TABLE orders (id text PRIMARY KEY, name text); CREATE TABLE lines (of_order text REFERENCES orders ON DELETE CASCADE);
CREATE FUNCTION lines_of(text) RETURNS bigint LANGUAGE plpgsql STABLE AS
  $$BEGIN RETURN (SELECT count(*) FROM lines WHERE of_order = $1); END$$;
INSERT INTO folders VALUES ('k'); INSERT INTO carts VALUES ('k'); INSERT INTO orders VALUES ('k');"""
COUNT_AND_ADD = {
    "folders": ("SELECT count(*) AS n FROM folders WHERE parent = $1", "INSERT INTO folders VALUES ('new', '', $1)"),
    "carts": ("SELECT count(*) AS n FROM items WHERE cart = $1", "INSERT INTO items VALUES ($1)"),
    "orders": ("SELECT lines_of($1) AS n", "INSERT INTO lines VALUES ($1)"),
}
CONFIG = _shop.record_tools(*COUNT_AND_ADD) + "".join(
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

[tools.count_in_{table}]
service = "a"
tier = "read"
resources = ["in_{table}/{{key}}"]
request = {{ sql = "{count}", params = ["{{key}}"] }}

[tools.add_to_{table}]
service = "a"
resources = ["in_{table}/{{key}}"]
request = {{ sql = "{add}", params = ["{{key}}"] }}
"""
    for table, (count, add) in COUNT_AND_ADD.items()
)


def story(lab, control):
    db, client = _shop.start(lab, SCHEMA, CONFIG)

    def children_left(table):
        def add(tx):
            tx.call(f"add_to_{table}", {"key": "k"})

        def clean_up(tx):
            if tx.snapshot(lambda tx: tx.call(f"count_in_{table}", {"key": "k"}))["rows"][0]["n"] == 0:
                added.append(database_lab.Later(lambda: client.run(add, id=f"add-{table}")).get(30))
                if not control:
                    tx.call(f"get_{table}", {"key": "k"})
                tx.call(f"delete_{table}", {"key": "k"})

        added = []
        (run := database_lab.Later(lambda: client.run(clean_up, id=f"clean-{table}"))).get(60)
        assert any(added), run.error
        return db.sql(COUNT_AND_ADD[table][0].replace("$1", "'k'"))[0][0]

    left = {table: children_left(table) for table in COUNT_AND_ADD}
    return all(left.values()), "each committed child to be left", left


database_lab.main(story)
