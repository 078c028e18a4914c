"""A credit to a row that a NOT NULL ... NOT VALID constraint does not hold for:
the carrier is booked, and the credit is never made.

Needs PostgreSQL 18, in $PG_BIN. With --control the same rule is a CHECK ... NOT
VALID, and the workflow is refused before it books.
"""

import _lab
import _shipping


def test(lab):
    pg, carrier = _lab.Postgres(lab, least=18), _shipping.Carrier(lab)
    pg.sql(f"""
        CREATE TABLE sellers (name text PRIMARY KEY, cents bigint NOT NULL, email text);
        INSERT INTO sellers VALUES ('ann', 0, 'ann@example.com'), ('bob', 0, NULL);
        ALTER TABLE sellers ADD CONSTRAINT has_email {"CHECK (email IS NOT NULL)" if lab.control else "NOT NULL email"} NOT VALID;""")
    lab.configure(f"""
services.ledger = {{ driver = "postgres", url = "{pg.url}" }}
records.sellers = {{ service = "ledger", table = "sellers", key_columns = ["name"], columns = ["cents"], pinned = true }}
tools.credit = {{ records = "sellers", op = "add", key = "{{name}}", field = "cents", amount = "cents", schema.properties.cents = {{ type = "integer", minimum = 1 }}, schema.properties.name.type = "string" }}
{carrier.config}""")
    content, said = lab.migrate(pg)
    print("tools check:", said.splitlines()[-1] if content else said)
    client = lab.cluster()
    for name in "ann", "bob":
        print(name + ":", _shipping.ship(client, name, ("credit", {"name": name, "cents": 500})))
    credited, parked = pg.sql("SELECT name FROM sellers WHERE cents = 500 ORDER BY 1").split(), _shipping.reasons(lab)
    assert credited or not content
    right = not parked and credited == sorted(carrier.booked)
    return (
        right,
        "a credit for each booking",
        f"bookings for {sorted(carrier.booked)}, credits for {credited}, parked: {parked}",
    )


_lab.main(test)
