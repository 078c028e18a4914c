"""B14, B12. An aborted workflow's undo overwrites what another workflow has committed with a SQL statement.

docs/configuration.md: a bufferable statement need not say what it touches. But one that does not then waits for no
open reversible statement in its database. A workflow marks an order as paid, reversibly. Another cancels the order and
commits. The first aborts, and its undo makes the order new again. `tools check` finds no mistake.
--control declares the resources of the cancellation.
"""

import contextlib

import database_lab
from _rig import main, spawn, until


def test(rig):
    lab = database_lab.Lab(rig.checkout)
    rig.callback(lab.close)
    db = database_lab.Postgres(
        lab, "shop", "CREATE TABLE orders (id int PRIMARY KEY, state text); INSERT INTO orders VALUES (1, 'new')"
    )
    client = rig.cluster(f"""
services.shop = {{ driver = "postgres", url = "{db.url()}" }}

[tools.cancel]
service = "shop"
{'resources = ["order/{id}"]' if rig.control else ""}
request = {{ sql = "UPDATE orders SET state = 'cancelled' WHERE id = $1", params = ["{{id}}"] }}

[tools.pay]
service = "shop"
tier = "reversible"
resources = ["order/{{id}}"]
undo_leaves_trace = false
request = {{ sql = "UPDATE orders SET state = 'paid' WHERE id = $1", params = ["{{id}}"] }}
undo = {{ sql = "UPDATE orders SET state = 'new' WHERE id = $1", params = ["{{id}}"] }}
""")
    assert lab.cli("tools", "check", rig.config)[0]
    committed = []

    def pay_and_fail(tx):
        tx.call("pay", {"id": 1})
        if tx.run == 1:
            spawn(lambda: committed.append(rig.once("cancel", id=1))).join(2)
        raise LookupError("no truck")

    with contextlib.suppress(LookupError):
        client.run(pay_and_fail, id="pay/1")
    assert until(lambda: committed, 30)
    until(lambda: db.sql("SELECT state FROM orders") == [("new",)], 3)
    [(state,)] = db.sql("SELECT state FROM orders")
    return state == "cancelled", "cancelled", state


main(test)
