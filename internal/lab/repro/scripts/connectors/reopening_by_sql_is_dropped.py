"""N18, B11. A model's "open, close, open" commits as closed, if the tool is a SQL statement.

docs/contract.md: if the workflow has since changed what a repeated call acted on, it aborts. But the gateway compares
only declared resources, which a bufferable statement need not have. So the third call is answered as a repeat, and the
rest commits. The same happens to an add that is made again after a statement has reset its row.
This model uses `sluice mcp`. --control gives the statement resources, and resets the row with a record tool.
"""

import database_lab
from _rig import main


def test(rig):
    lab = database_lab.Lab(rig.checkout)
    rig.callback(lab.close)
    db = database_lab.Postgres(
        lab,
        "shop",
        "CREATE TABLE tickets (id int PRIMARY KEY, state text); INSERT INTO tickets VALUES (1, 'new');"
        "CREATE TABLE carts (id int PRIMARY KEY, n bigint NOT NULL); INSERT INTO carts VALUES (1, 7)",
    )
    resources = 'resources = ["ticket/{id}"],' if rig.control else ""
    by_sql = 'service = "shop", request = { sql = "UPDATE carts SET n = 0 WHERE id = $1", params = ["{id}"] }'
    empty = 'records = "carts", op = "put", key = "{id}", value = "value"' if rig.control else by_sql
    rig.cluster(f"""
services.shop = {{ driver = "postgres", url = "{db.url()}" }}
records.carts = {{ service = "shop", table = "carts", key_columns = ["id"], columns = ["n"] }}
[tools]
set_state = {{ service = "shop", {resources} request = {{ sql = "UPDATE tickets SET state = $2 WHERE id = $1", params = ["{{id}}", "{{state}}"] }} }}
add_crate = {{ records = "carts", op = "add", key = "{{id}}", field = "n", amount = 1 }}
empty_cart = {{ {empty} }}
""")
    call = rig.mcp()

    def play(*calls):
        handle = call("begin")["workflow"]
        made = [tool for tool, given in calls if call(tool, workflow=handle, id=1, **given)["status"] in ("ok", "held")]
        return call("commit", workflow=handle, calls=made)["status"]

    ticket = play(*[("set_state", {"state": state}) for state in ("open", "closed", "open")])
    cart = play(("add_crate", {}), ("empty_cart", {"value": {"n": 0}}), ("add_crate", {}))
    ticket, cart = (ticket, *db.sql("SELECT state FROM tickets")[0]), (cart, *db.sql("SELECT n FROM carts")[0])
    return (
        ticket in [("committed", "open"), ("aborted", "new")] and cart in [("committed", 1), ("aborted", 7)],
        "an open ticket and a cart with 1 crate, or aborts",
        f"the ticket {ticket}, and the cart {cart}",
    )


main(test)
