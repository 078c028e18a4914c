"""A workflow fills a cart, reversibly, and its undo empties that cart. A rival adds a line by an INSERT without resources, and commits.
The first workflow then aborts, and its undo erases the rival's line. --control: the INSERT names its cart."""

import threading

import _shop
import database_lab

CONFIG = """
[tools.fill]
service = "a"
tier = "reversible"
undo_leaves_trace = false
resources = ["cart/{cart}"]
request = { sql = "INSERT INTO lines VALUES ($1, 'starter kit')", params = ["{cart}"] }
undo = { sql = "DELETE FROM lines WHERE cart = $1", params = ["{cart}"] }

[tools.add]
service = "a"
request = { sql = "INSERT INTO lines VALUES ($1, 'rope')", params = ["{cart}"] }
"""


def story(lab, control):
    config = CONFIG + ('resources = ["cart/{cart}"]' if control else "")
    db, client = _shop.start(lab, "CREATE TABLE lines (cart text, item text)", config)
    filled, give_up = threading.Event(), threading.Event()

    def work(tx):
        tx.call("fill", {"cart": "c"})
        filled.set()
        give_up.wait(60)
        raise ValueError("no longer wanted")

    def rival(tx):
        tx.call("add", {"cart": "c"})

    first = database_lab.Later(lambda: client.run(work, id="work"))
    assert filled.wait(30), first.error
    second = database_lab.Later(lambda: client.run(rival, id="rival"))
    second.get(3)
    give_up.set()
    assert second.get(30), second.error
    assert database_lab.until(lambda: not db.sql("SELECT 1 FROM lines WHERE item = 'starter kit'"), 30)
    items = db.sql("SELECT item FROM lines")
    return items == [("rope",)], "the committed line", items


database_lab.main(story)
