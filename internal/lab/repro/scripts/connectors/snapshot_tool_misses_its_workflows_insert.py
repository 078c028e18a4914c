"""N91. A tool with `isolation = "snapshot"` answers as if its workflow's own insert had not been made.

docs/reports.md: such a call "fails after its workflow has changed those resources", since it cannot show the change.
A bufferable statement need not declare resources, and then that is not noticed, although both name one table. The
workflow adds a shipment, lists none for its order, adds another, and commits both.
--control declares the statement's resources.
"""

import database_lab
from _rig import main

import sluice


def test(rig):
    lab = database_lab.Lab(rig.checkout)
    rig.callback(lab.close)
    db = database_lab.Postgres(lab, "shop", "CREATE TABLE shipments (id text PRIMARY KEY)")
    resources = 'resources = ["shipments/{id}"],' if rig.control else ""
    client = rig.cluster(f"""
services.shop = {{ driver = "postgres", url = "{db.url()}" }}
[tools]
ship = {{ service = "shop", {resources} request = {{ sql = "INSERT INTO shipments VALUES ($1)", params = ["{{id}}"] }} }}
list = {{ service = "shop", tier = "read", resources = ["shipments"], isolation = "snapshot", request.sql = "SELECT id FROM shipments" }}
""")

    def ship_and_check(tx):
        tx.call("ship", {"id": "first"})
        try:
            if not tx.call("list")["rows"]:
                tx.call("ship", {"id": "second"})
        except sluice.CallError as error:
            print(error)

    client.run(ship_and_check, id="order")
    shipments = [id for (id,) in db.sql("SELECT id FROM shipments ORDER BY id")]
    return shipments == ["first"], ["first"], shipments


main(test)
