"""A take from a row that an old NOT VALID foreign key does not hold for: the
carrier is booked, and the stock is never taken.

PostgreSQL lets such a row be updated, but checks the key at a second update in one transaction. The apply makes two.
With --control the row's supplier exists.
"""

import _lab
import _shipping


def test(lab):
    pg, carrier = _lab.Postgres(lab), _shipping.Carrier(lab)
    pg.sql(f"""
        CREATE TABLE suppliers (id int PRIMARY KEY);
        INSERT INTO suppliers VALUES (1);
        CREATE TABLE stock (sku text PRIMARY KEY, qty bigint NOT NULL, supplier int);
        INSERT INTO stock VALUES ('pallet', 11, {1 if lab.control else 99});
        ALTER TABLE stock ADD FOREIGN KEY (supplier) REFERENCES suppliers NOT VALID;""")
    lab.configure(f"""
services.inventory = {{ driver = "postgres", url = "{pg.url}" }}
records.stock = {{ service = "inventory", table = "stock", key_columns = ["sku"], columns = ["qty"], held.qty = "held" }}
tools.reserve = {{ records = "stock", op = "add", key = "{{sku}}", field = "qty", amount = "qty", negate = true, min = 0, schema.properties.qty = {{ type = "integer", minimum = 1 }}, schema.properties.sku.type = "string" }}
{carrier.config}""")
    content, said = lab.migrate(pg)
    print("tools check:", said.splitlines()[-1] if content else said)
    client = lab.cluster()
    client.run(lambda tx: tx.call("reserve", {"sku": "pallet", "qty": 1}), id="without-a-carrier")
    assert pg.sql("SELECT qty FROM stock") == "10"
    ended = _shipping.ship(client, "order-1", ("reserve", {"sku": "pallet", "qty": 2}))
    print("the workflow:", ended)
    assert ended == "committed" or not lab.control
    row, parked = pg.sql("SELECT qty FROM stock"), _shipping.reasons(lab)
    right = not parked and row == ("8" if carrier.booked else "10")
    return (
        right,
        "a booking and 8 in stock, or no booking and 10",
        f"{len(carrier.booked)} booking, {row} in stock, parked: {parked}",
    )


_lab.main(test)
