"""Workflows each take one pallet with a bufferable SQL statement, and mail.
Another program, such as an import, now and then replaces
the row by an equal one, with a DELETE and an INSERT in one transaction. The row
exists in every committed state. But a statement that waits
for that transaction updates nothing, and its workflow commits and mails all the same.
--control: the workflows take with a record tool, beside the same program."""

import time

import _shop
import database_lab

CONFIG = """
[records]
stock = { service = "a", table = "stock", key_columns = ["sku"], columns = ["qty"] }

[tools.take_by_sql]
service = "a"
resources = ["stock-rows/{key}"]
request = { sql = "UPDATE stock SET qty = qty - $2 WHERE sku = $1", params = ["{key}", "{n}"] }
""" + _shop.take_tool("take", "stock", "qty")


def story(lab, control):
    client, db = _shop.start(
        lab,
        CONFIG,
        a="CREATE TABLE stock (sku text PRIMARY KEY, qty bigint NOT NULL); INSERT INTO stock VALUES ('pallet', 1000)",
    )
    done = False

    def replace():
        with db.connect() as c:
            while not done:
                with c.transaction():
                    row = c.execute("DELETE FROM stock RETURNING *").fetchone()
                    time.sleep(0.005)
                    c.execute("INSERT INTO stock VALUES (%s, %s)", row)
                time.sleep(0.03)

    def order(tx):
        tx.call("take" if control else "take_by_sql", {"key": "pallet", "n": 1})
        tx.call("mail", {"key": tx.id})

    other = database_lab.Later(replace)
    for i in range(200):
        client.run(order, id=f"order-{i}", give_up_after=30)
    done = True
    other.get(10)
    assert not other.error, other.error
    qty = db.sql("SELECT qty FROM stock")[0][0]
    return qty == 800, "800 left after 200 commits", f"{qty} left"


database_lab.main(story)
