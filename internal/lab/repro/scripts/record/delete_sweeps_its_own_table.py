"""A clean-up finds in a snapshot that a folder has no draft. Another workflow saves one. The clean-up gets the folder and
deletes it, and the draft goes too: by a cascade where the snapshot has used `get`, or by a trigger where it has counted.
--control: the clean-up repeats the snapshot's read."""

import _shop
import database_lab

READS = {"folders": ("get_folders", "draft"), "pages": ("children", "k")}
SCHEMA = """CREATE TABLE folders (id text PRIMARY KEY, parent text REFERENCES folders ON DELETE CASCADE);
CREATE TABLE pages (id text PRIMARY KEY, parent text);
CREATE FUNCTION sweep() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN DELETE FROM pages WHERE parent = OLD.id; RETURN OLD; END$$;
CREATE TRIGGER sweep AFTER DELETE ON pages FOR EACH ROW EXECUTE FUNCTION sweep();
INSERT INTO folders VALUES ('k'); INSERT INTO pages VALUES ('k');"""
CONFIG = """
[records]
folders = { service = "a", table = "folders", key_columns = ["id"], columns = ["parent"] }
pages = { service = "a", table = "pages", key_columns = ["id"], columns = ["parent"] }

[tools]
delete_folders = { records = "folders", op = "delete", key = "{key}" }
delete_pages = { records = "pages", op = "delete", key = "{key}" }

[tools.children]
service = "a"
tier = "read"
resources = ["children/{key}"]
request = { sql = "SELECT id FROM pages WHERE parent = $1", params = ["{key}"] }
""" + _shop.record_tools(*READS)


def story(lab, control):
    db, client = _shop.start(lab, SCHEMA, CONFIG)

    def drafts_left(table, read, key):
        def save(tx):
            tx.call(f"put_{table}", {"key": "draft", "value": {"parent": "k"}})

        def is_empty(tx):
            return tx.call(read, {"key": key}) in (None, {"rows": [], "count": 0})

        def clean_up(tx):
            if tx.snapshot(is_empty):
                saved.append(database_lab.Later(lambda: client.run(save, id=f"save-{table}")).get(30))
                if not control or is_empty(tx):
                    tx.call(f"get_{table}", {"key": "k"})
                    tx.call(f"delete_{table}", {"key": "k"})

        saved = []
        (run := database_lab.Later(lambda: client.run(clean_up, id=f"clean-{table}"))).get(60)
        assert any(saved), run.error
        return len(db.sql(f"SELECT id FROM {table} WHERE id = 'draft'"))

    left = {table: drafts_left(table, *read) for table, read in READS.items()}
    return all(left.values()), "each committed draft to be left", left


database_lab.main(story)
