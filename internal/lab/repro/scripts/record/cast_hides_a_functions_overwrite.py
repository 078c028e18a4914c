"""A function stores the figure of the day on which a time falls. A snapshot reads that day at 100, and a rival makes it 150.
The caller stores 110. That commits, since the time and the date are taken for different rows, and the 50 are lost.
--control: the caller gives the date itself."""

import _shop
import database_lab

SCHEMA = """CREATE TABLE days (day date PRIMARY KEY, cents int); INSERT INTO days VALUES ('2027-01-10', 100);
CREATE FUNCTION store(p_at timestamp, p_cents int) RETURNS void LANGUAGE sql AS
'UPDATE days SET cents = p_cents WHERE day = p_at::date';"""
CONFIG = """
[tools.day]
service = "a"
tier = "read"
resources = ["day/{day}"]
request = { sql = "SELECT cents FROM days WHERE day = $1", params = ["{day}"] }

[tools.store]
service = "a"
request = { sql = "SELECT store($1, $2)", params = ["{at}", "{cents}"] }
"""


def story(lab, control):
    db, client = _shop.start(lab, SCHEMA, CONFIG)
    at = "2027-01-10" if control else "2027-01-10 10:00"

    def cents(tx):
        return tx.call("day", {"day": "2027-01-10"})["rows"][0]["cents"]

    def rival(tx):
        tx.call("store", {"at": at, "cents": cents(tx) + 50})

    def work(tx):
        seen = tx.snapshot(cents)
        assert database_lab.Later(lambda: client.run(rival, id="rival")).get(30)
        tx.call("store", {"at": at, "cents": seen + 10})

    (run := database_lab.Later(lambda: client.run(work, id="work"))).get(60)
    assert run.value or "snapshot" in str(run.error), run.error
    stored = db.sql("SELECT cents FROM days")[0][0]
    return stored in (150, 160), "150 or 160", stored


database_lab.main(story)
