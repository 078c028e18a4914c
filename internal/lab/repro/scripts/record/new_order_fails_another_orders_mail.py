"""A workflow takes a snapshot of order 1, and sends a mail about it. Meanwhile a rival inserts order 2, by SQL without resources.
A reversible tool names orders, so the insert counts as a write of them all. The mail may be refused, if the advice then works.
--control leaves the rival out."""

import _shop
import database_lab

SCHEMA = """CREATE TABLE orders (id text PRIMARY KEY, customer text, state text); INSERT INTO orders VALUES ('1', 'ann', 'new');"""
CONFIG = """
[tools.confirm]
service = "post"
never_refuses = true
schema.additionalProperties = true
resources = ["order/{id}"]
request.path = "/mail"

[tools.order]
service = "a"
tier = "read"
resources = ["order/{id}"]
request = { sql = "SELECT state FROM orders WHERE id = $1", params = ["{id}"] }

[tools.place]
service = "a"
request = { sql = "INSERT INTO orders VALUES ($1, 'bob', 'new')", params = ["{id}"] }

[tools.pay]
service = "a"
tier = "reversible"
resources = ["order/{id}"]
request = { sql = "UPDATE orders SET state = 'paid' WHERE id = $1", params = ["{id}"] }
undo_leaves_trace = false
undo = { sql = "UPDATE orders SET state = 'new' WHERE id = $1", params = ["{id}"] }
"""


def story(lab, control):
    db, client = _shop.start(lab, SCHEMA, CONFIG)

    def rival(tx):
        tx.call("place", {"id": str(len(db.sql("SELECT id FROM orders")) + 1)})

    def work(tx, reads_first=False):
        tx.snapshot(lambda tx: tx.call("order", {"id": "1"}))
        if not control:
            assert database_lab.Later(lambda: client.run(rival, id=f"rival/{reads_first}")).get(30)
        if reads_first:
            tx.call("order", {"id": "1"})
        tx.call("confirm", {"id": "1"})

    (run := database_lab.Later(lambda: client.run(work, id="work"))).get(60)
    if "read that first" in str(run.error):
        (run := database_lab.Later(lambda: client.run(lambda tx: work(tx, reads_first=True), id="again"))).get(60)
    assert not run.is_alive()
    return not run.error, "a commit", run.error or "a commit"


database_lab.main(story)
