"""A customer saves an alert for a table that does not exist, and her value's cast to regclass answers 42P01. That is the value's fault,
but a broken statement has the same code, so it is retried as in an outage, and her next alert waits. --control names a real table."""

from _lab import main

SCHEMA = "CREATE TABLE alerts (id text PRIMARY KEY, watched regclass)"
CONFIG = """
[services]
shop = { driver = "postgres", url = "${SHOP}" }

[tools.alert]
service = "shop"
tier = "reversible"
undo_leaves_trace = false
resources = ["alerts/{who}"]
request = { sql = "INSERT INTO alerts VALUES ($1, $2::text::regclass)", params = ["{id}", "{table}"] }
undo = { sql = "DELETE FROM alerts WHERE id = $1", params = ["{id}"] }
"""


def story(lab, control: bool) -> tuple[bool, object, object]:
    lab.start({"shop": SCHEMA}, CONFIG, gateways=1)
    lab.worker()
    ends = []
    for id, table in ("first", "alerts" if control else "nothing"), ("second", "alerts"):
        lab.submit(id, ("alert", {"id": id, "who": "ann", "table": table}))
        ends.append(lab.ends(id, 15))
    expected = ["COMMITTED" if control else "FAILED", "COMMITTED"]
    return ends == expected, expected, ends


main(story, 100)
