"""A customer saves an alert whose words are no tsquery, and PostgreSQL answers 42601. That is the value's fault, so the order must fail.
If it is retried as in an outage, it holds the customer's resource, and her next alert waits behind it. --control has sound words."""

from _lab import main

SCHEMA = "CREATE TABLE alerts (id text PRIMARY KEY, words tsquery)"
CONFIG = """
[services]
shop = { driver = "postgres", url = "${SHOP}" }

[tools.alert]
service = "shop"
tier = "reversible"
undo_leaves_trace = false
resources = ["alerts/{who}"]
request = { sql = "INSERT INTO alerts VALUES ($1, to_tsquery($2))", params = ["{id}", "{words}"] }
undo = { sql = "DELETE FROM alerts WHERE id = $1", params = ["{id}"] }
"""


def story(lab, control):
    lab.start({"shop": SCHEMA}, CONFIG, gateways=1)
    lab.worker()
    ends = []
    for id, words in ("first", "two & words" if control else "two words"), ("second", "pallet"):
        lab.submit(id, ("alert", {"id": id, "who": "ann", "words": words}))
        ends.append(lab.ends(id, 15))
    expected = ["COMMITTED" if control else "FAILED", "COMMITTED"]
    return ends == expected, expected, ends


main(story, 100)
