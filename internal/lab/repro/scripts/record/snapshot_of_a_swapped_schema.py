"""Between two reads of a snapshot, a migration turns weights into grams, and swaps in a schema
with the next version of the function that gives kilograms. Every state has 600 kg. The snapshot sums 0.
--control: the migration replaces the function in place."""

import _shop
import database_lab

SCHEMA = """CREATE TABLE loads (weight int); INSERT INTO loads VALUES (600);
CREATE SCHEMA api; CREATE FUNCTION api.kg(int) RETURNS int LANGUAGE sql STABLE AS 'SELECT $1';
CREATE SCHEMA next; CREATE FUNCTION next.kg(int) RETURNS int LANGUAGE sql STABLE AS 'SELECT $1 / 1000';"""
SWAP = "ALTER SCHEMA api RENAME TO previous; ALTER SCHEMA next RENAME TO api"
REPLACE = "CREATE OR REPLACE FUNCTION api.kg(int) RETURNS int LANGUAGE sql STABLE AS 'SELECT $1 / 1000'"
CONFIG = "".join(
    f"""
[tools.{name}]
service = "a"
tier = "read"
isolation = "claim"
resources = ["loads"]
request.sql = "{sql}"
"""
    for name, sql in {
        "count": "SELECT count(*) AS n FROM loads",
        "by_function": "SELECT sum(api.kg(weight)) AS n FROM loads",
    }.items()
)


def story(lab, control):
    db, client = _shop.start(lab, SCHEMA, CONFIG)
    migrations = ["UPDATE loads SET weight = weight * 1000; " + (REPLACE if control else SWAP)]

    def report(tx):
        tx.call("count", {})
        if migrations:
            db.sql(migrations.pop())
        return tx.call("by_function", {})["rows"][0]["n"]

    kg = client.run(lambda tx: tx.snapshot(report), id="report").value
    return kg == 600, "600 kg", kg


database_lab.main(story)
