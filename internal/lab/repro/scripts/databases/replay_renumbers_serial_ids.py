"""Orders get their ids from a sequence. One insert is refused, and so skips a
number. Ann and Bob order, a workflow looks Ann's number
up and mails it to her, and another cancels that number. An asynchronous standby that lacks all this is promoted.
`sluice replay` reports full success, but the inserts have drawn other ids, so
it has cancelled Bob's order and not Ann's.
--control: no insert was refused, so the replay happens to draw the same ids."""

import signal
import time

import _shop
import database_lab

SCHEMA = "CREATE TABLE orders (id bigserial PRIMARY KEY, customer text NOT NULL, pallets int CHECK (pallets > 0), state text NOT NULL DEFAULT 'open')"
CONFIG = """
[tools.order]
service = "a"
resources = ["orders"]
request = { sql = "INSERT INTO orders (customer, pallets) VALUES ($1, $2)", params = ["{customer}", "{pallets}"] }

[tools.number]
service = "a"
tier = "read"
resources = ["orders"]
isolation = "claim"
request = { sql = "SELECT id FROM orders WHERE customer = $1", params = ["{customer}"] }

[tools.cancel]
service = "a"
resources = ["orders"]
request = { sql = "UPDATE orders SET state = 'cancelled' WHERE id = $1", params = ["{id}"], min_rows = 1 }
"""


def story(lab, control):
    lab.network()
    client, db = _shop.start(lab, CONFIG, standby="async", lossy="a", a=SCHEMA)

    def order(name, pallets):
        return _shop.attempt(client, name, lambda tx: tx.call("order", {"customer": name, "pallets": pallets}) and None)

    def tell(tx):
        rows = tx.call("number", {"customer": "ann"})["rows"]
        for row in rows:
            tx.call("mail", {"key": f"Ann, your order is number {row['id']}"})
            return row["id"]

    client.run(tell, id="first"), time.sleep(1)
    lab.cut("wal", [db.primary], [db.standby])
    if not control:
        assert "CommitRefusedError" in order("eve", 0)
    assert order("ann", 1) == order("bob", 1) == "committed"
    number = client.run(tell, id="tell").value
    client.run(lambda tx: tx.call("cancel", {"id": number}) and None, id="ann-cancels")

    def table():
        return db.sql("SELECT id, customer, state FROM orders ORDER BY id")

    confirmed = table()
    lab.kill(db.primary, number=signal.SIGQUIT), db.promote()
    assert database_lab.until(lambda: len(_shop.parked(lab)) == 3, 20)
    said = lab.cli("replay", "a")[1].splitlines()[0]
    print("mails:", _shop.made(lab, "mail"))
    return (
        table() == confirmed or bool(_shop.parked(lab)),
        f"{confirmed}, or something parked",
        f'{table()} and "{said}"',
    )


database_lab.main(story)
