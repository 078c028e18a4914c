"""A seat is taken by a reversible SQL statement, and its workflow commits and
mails. An asynchronous standby that lacks it is promoted.
Sluice names the loss, and should stop all commits on that database. After it
has, another workflow takes the same seat, commits and mails.
--no-row: only the statement is lost, and then even a workflow that writes a row commits.
--control: the standby has everything."""

import sys

import _shop
import database_lab

SCHEMA = """CREATE TABLE seats (id text PRIMARY KEY, owner text); INSERT INTO seats VALUES ('1', NULL), ('2', NULL);
CREATE TABLE orders (id text PRIMARY KEY, n bigint);"""
CONFIG = """
[records]
orders = { service = "a", table = "orders", key_columns = ["id"], columns = ["n"] }

[tools.take_seat]
service = "a"
tier = "reversible"
undo_leaves_trace = false
resources = ["seats/{id}"]
request = { sql = "UPDATE seats SET owner = $2 WHERE id = $1 AND owner IS NULL", params = ["{id}", "{owner}"], min_rows = 1 }
undo = { sql = "UPDATE seats SET owner = NULL WHERE id = $1", params = ["{id}"] }
""" + _shop.record_tools("orders")


def story(lab, control):
    import sluice

    lab.stubs()
    db = database_lab.Postgres(lab, "a", SCHEMA, "async")
    (
        lab.write_config(_shop.SERVICES.replace('"${PG_A}"', '"${PG_A}", accept_lost_commits = true') + CONFIG),
        lab.cluster(),
    )
    client = sluice.Client(lab.addr("g1"))

    def sell(owner, seat, order):
        def run(tx):
            tx.call("take_seat", {"id": seat, "owner": owner})
            if order:
                tx.call("put_orders", {"key": owner, "value": {"n": 1}})
            tx.call("mail", {"key": f"seat {seat} is {owner}'s"})

        return client.run(run, id=owner)

    sell("zoe", "2", True)
    assert database_lab.until(lambda: db.sql("SELECT id FROM orders", db.standby), 20)
    if not control:
        lab.kill(db.standby)
    sell("ann", "1", "--no-row" not in sys.argv)
    assert database_lab.until(lambda: len(_shop.made(lab, "mail")) == 2, 20)
    assert not control or database_lab.until(lambda: len(db.sql("SELECT id FROM orders", db.standby)) == 2, 20)
    lab.kill(db.primary), lab.start(db.standby)
    assert database_lab.until(lambda: db.tries("SELECT 1", db.standby), 30)
    db.promote()

    def lost():
        return [
            (p["workflow"], p.get("tool"))
            for ps in lab.ask("ListParked").values()
            if isinstance(ps, list)
            for p in ps
            if p.get("lost")
        ]

    assert control or database_lab.until(lost, 40), "the loss was not named"
    named = lost()
    second = database_lab.Later(sell, "bob", "1", "--no-row" in sys.argv)
    second.get(15)
    database_lab.until(lambda: len(_shop.made(lab, "mail")) == 3, 3)
    mails = _shop.made(lab, "mail")[1:]
    return (
        len(mails) == 1 and not second.value,
        "only ann's sale of seat 1 commits",
        f"bob's {'committed too' if second.value else 'did not'}, mails {mails}, with {named} already parked as lost",
    )


database_lab.main(story)
