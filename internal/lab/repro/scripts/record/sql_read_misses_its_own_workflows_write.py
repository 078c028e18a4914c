"""One workflow, alone, deletes an order, whose lines go with it (ON DELETE
CASCADE). It then sums the customer's lines with a SQL read,
whose resources truly name those, and mails the sum. It commits on a sum that
still has the deleted lines, with no error.
--control: it deletes an order that has no lines."""

import _shop
import database_lab

SCHEMA = """CREATE TABLE orders (id text PRIMARY KEY, state text); INSERT INTO orders VALUES ('o1', 'open'), ('o2', 'open'), ('o3', 'open');
CREATE TABLE lines (customer text, id text, of_order text REFERENCES orders ON DELETE CASCADE, cents bigint, PRIMARY KEY (customer, id));
INSERT INTO lines VALUES ('ann', '1', 'o1', 70), ('ann', '2', 'o2', 30);"""
CONFIG = """
[records]
orders = { service = "a", table = "orders", key_columns = ["id"], columns = ["state"] }
lines = { service = "a", table = "lines", key_columns = ["customer", "id"], columns = ["of_order", "cents"] }

[tools.cancel]
records = "orders"
op = "delete"
key = "{key}"

[tools.owed]
service = "a"
tier = "read"
resources = ["lines/{customer}"]
request = { sql = "SELECT sum(cents)::bigint AS n FROM lines WHERE customer = $1", params = ["{customer}"] }
"""


def story(lab, control):
    import sluice

    db, client = _shop.start(lab, SCHEMA, CONFIG)

    def cancel(tx):
        tx.call("cancel", {"key": "o3" if control else "o1"})
        owed = tx.call("owed", {"customer": "ann"})["rows"][0]["n"]
        tx.call("mail", {"key": f"you now owe {owed}"})
        return owed

    try:
        told = client.run(cancel, id="cancel").value
    except sluice.SluiceError as error:
        return len(db.sql("SELECT id FROM orders")) == 3, "the right sum, or an error and no change", repr(error)
    right = db.sql("SELECT sum(cents)::bigint FROM lines")[0][0]
    return (
        told == right,
        f"the read gives {right}, or the call fails",
        f"committed on {told}, mails {database_lab.until(lambda: _shop.made(lab, 'mail'), 10)}",
    )


database_lab.main(story)
