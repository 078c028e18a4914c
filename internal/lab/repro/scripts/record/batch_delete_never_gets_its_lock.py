"""Alone on an idle database, a workflow deletes a batch of expired rows from a large
table, with the usual `WHERE id IN (SELECT ... LIMIT 100)`. It never commits.
--control: the subquery has an ORDER BY."""

import _shop
import database_lab

# Over a quarter of shared_buffers, where PostgreSQL starts each scan at the place that the last one has reached.
SCHEMA = """CREATE TABLE quotes (id int PRIMARY KEY, expired bool, text text);
INSERT INTO quotes SELECT i, i % 20 = 0, repeat('x', 200) FROM generate_series(1, 60000) i; ANALYZE quotes;"""
CONFIG = """
[tools.purge]
service = "a"
resources = ["quotes"]
request.sql = "DELETE FROM quotes WHERE id IN (SELECT id FROM quotes WHERE expired LIMIT 100)"
"""


def story(lab, control):
    db, client = _shop.start(lab, SCHEMA, CONFIG.replace("LIMIT", "ORDER BY id LIMIT") if control else CONFIG)
    run = database_lab.Later(lambda: client.run(lambda tx: tx.call("purge", {}) and None, id="purge"))
    run.get(6)
    [(left,)] = db.sql("SELECT count(*) FROM quotes")
    return left == 59900, "59900 rows", f"{left} rows; the error is {run.error}; {lab.cli('why', 'purge')[1]}"


database_lab.main(story)
