"""A clean-up sees in a snapshot that an order has no lines. Another workflow adds a
line and mails its receipt. The clean-up deletes the order, and the line goes with it.
--control: the clean-up deletes the order's lines itself."""

import _shop
import database_lab

SCHEMA = """CREATE TABLE orders (id text PRIMARY KEY); INSERT INTO orders VALUES ('o1');
CREATE TABLE lines (id serial PRIMARY KEY, of_order text NOT NULL REFERENCES orders ON DELETE CASCADE);"""
CONFIG = """
[tools.count_lines]
service = "a"
tier = "read"
isolation = "snapshot"
resources = ["order/{key}"]
request = { sql = "SELECT count(*) AS n FROM lines WHERE of_order = $1", params = ["{key}"] }

[tools.add_line]
service = "a"
resources = ["order/{key}"]
request = { sql = "INSERT INTO lines (of_order) VALUES ($1)", params = ["{key}"] }

[tools.delete_lines]
service = "a"
resources = ["order/{key}"]
request = { sql = "DELETE FROM lines WHERE of_order = $1", params = ["{key}"] }

[tools.delete_order]
service = "a"
resources = ["order/{key}"]
request = { sql = "DELETE FROM orders WHERE id = $1", params = ["{key}"] }
"""


def story(lab, control):
    db, client = _shop.start(lab, SCHEMA, CONFIG)

    def buy(tx):
        tx.call("add_line", {"key": "o1"})
        tx.call("mail", {"key": "receipt"})

    def clean_up(tx):
        if tx.call("count_lines", {"key": "o1"})["rows"][0]["n"] == 0:
            database_lab.Later(lambda: client.run(buy, id="buy")).get(30)
            if control:
                tx.call("delete_lines", {"key": "o1"})
            tx.call("delete_order", {"key": "o1"})

    (run := database_lab.Later(lambda: client.run(clean_up, id="clean-up"))).get(60)
    assert database_lab.until(lambda: _shop.made(lab, "mail"), 30), run.error
    lines = db.sql("SELECT of_order FROM lines")
    return (
        lines == [("o1",)],
        "the line whose receipt was mailed",
        f"lines {lines}; the clean-up's error is {run.error}",
    )


database_lab.main(story)
