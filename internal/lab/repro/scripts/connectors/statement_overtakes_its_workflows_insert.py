"""N99, B14. A reversible statement runs before its workflow's earlier insert, and the workflow commits.

docs/configuration.md: a bufferable statement need not say what it touches. But one that does not is then ordered with
nothing. A workflow inserts an order, and marks it paid with a reversible statement, which runs at once and finds no
row. The order commits as unpaid, which no serial run of the program leaves. A reversible statement does fail after a
SQL read with no resources. --control declares the insert's resources, so that the second call fails.
"""

import contextlib

import database_lab
from _rig import main

import sluice


def test(rig):
    lab = database_lab.Lab(rig.checkout)
    rig.callback(lab.close)
    db = database_lab.Postgres(lab, "shop", "CREATE TABLE orders (id int PRIMARY KEY, state text)")
    client = rig.cluster(f"""
services.shop = {{ driver = "postgres", url = "{db.url()}" }}

[tools.create]
service = "shop"
{'resources = ["order/{id}"]' if rig.control else ""}
request = {{ sql = "INSERT INTO orders VALUES ($1, 'new')", params = ["{{id}}"] }}

[tools.pay]
service = "shop"
tier = "reversible"
resources = ["order/{{id}}"]
undo_leaves_trace = false
request = {{ sql = "UPDATE orders SET state = 'paid' WHERE id = $1", params = ["{{id}}"] }}
undo = {{ sql = "UPDATE orders SET state = 'new' WHERE id = $1", params = ["{{id}}"] }}
""")
    with contextlib.suppress(sluice.CallError):
        client.run(lambda tx: [tx.call(tool, {"id": 1}) for tool in ("create", "pay")] and None, id="order/1")
    got = db.sql("SELECT state FROM orders")
    return got in ([], [("paid",)]), "a paid order, or none", got


main(test)
