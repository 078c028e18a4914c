"""Between two reads of a snapshot, a migration turns weights into grams, and replaces
the function that gives them in kilograms. Every state has 600 kg. The snapshot sums 0.
--control: the read uses a view, which is replaced in the same way."""

import _shop
import database_lab

SCHEMA = """CREATE TABLE loads (weight int); INSERT INTO loads VALUES (600);
CREATE FUNCTION kg(int) RETURNS int LANGUAGE sql STABLE AS 'SELECT $1';
CREATE VIEW weights AS SELECT weight AS kg FROM loads;"""
MIGRATION = """UPDATE loads SET weight = weight * 1000;
CREATE OR REPLACE FUNCTION kg(int) RETURNS int LANGUAGE sql STABLE AS 'SELECT $1 / 1000';
CREATE OR REPLACE VIEW weights AS SELECT weight / 1000 AS kg FROM loads;"""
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
        "by_function": "SELECT sum(kg(weight)) AS n FROM loads",
        "by_view": "SELECT sum(kg) AS n FROM weights",
    }.items()
)


def story(lab, control):
    db, client = _shop.start(lab, SCHEMA, CONFIG)
    migrations = [MIGRATION]

    def report(tx):
        tx.call("count", {})
        if migrations:
            db.sql(migrations.pop())
        return tx.call("by_view" if control else "by_function", {})["rows"][0]["n"]

    kg = client.run(lambda tx: tx.snapshot(report), id="report").value
    return kg == 600, "600 kg", kg


database_lab.main(story)
