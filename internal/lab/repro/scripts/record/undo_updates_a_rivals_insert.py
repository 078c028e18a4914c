"""A workflow holds all lines of a cart, reversibly. A rival adds a paid line by an INSERT without resources, and commits.
The first workflow then aborts, and its undo makes that line new. --control: the INSERT names its cart."""

import threading

import _shop
import database_lab

SCHEMA = """CREATE TABLE lines (cart text, item text, state text, PRIMARY KEY (cart, item));
CREATE TABLE undone (n int)"""
CONFIG = """
[tools.hold]
service = "a"
tier = "reversible"
undo_leaves_trace = false
resources = ["cart/{cart}"]
request = { sql = "UPDATE lines SET state = 'held' WHERE cart = $1", params = ["{cart}"] }
undo = { sql = "WITH noted AS (INSERT INTO undone VALUES (1)) UPDATE lines SET state = 'new' WHERE cart = $1", params = ["{cart}"] }

[tools.add]
service = "a"
request = { sql = "INSERT INTO lines VALUES ($1, 'rope', 'paid')", params = ["{cart}"] }
"""


def story(lab, control):
    config = CONFIG + ('resources = ["cart/{cart}"]' if control else "")
    db, client = _shop.start(lab, SCHEMA, config)
    held, give_up = threading.Event(), threading.Event()

    def work(tx):
        tx.call("hold", {"cart": "c"})
        held.set()
        give_up.wait(90)
        raise ValueError("no longer wanted")

    def rival(tx):
        tx.call("add", {"cart": "c"})

    first = database_lab.Later(lambda: client.run(work, id="work"))
    assert held.wait(30), first.error
    second = database_lab.Later(lambda: client.run(rival, id="rival"))
    second.get(3)
    give_up.set()
    assert second.get(30), second.error
    assert database_lab.until(lambda: db.sql("SELECT 1 FROM undone"), 30)
    states = db.sql("SELECT state FROM lines WHERE item = 'rope'")
    return states == [("paid",)], "the committed line", states


database_lab.main(story)
