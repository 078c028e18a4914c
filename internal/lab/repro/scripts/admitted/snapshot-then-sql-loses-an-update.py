"""A workflow reads a balance of 100 in a snapshot, and writes back 10 more with
a SQL tool that names the same resource.
Another workflow has added 50 in between. Both commit, and the 50 are lost.
--control: it reads with its own tx, and is repaired."""

import _lab

CONFIG = """
[tools.balance]
service = "a"
tier = "read"
resources = ["account/{name}"]
request = { sql = "SELECT cents FROM accounts WHERE name = $1", params = ["{name}"] }

[tools.set_balance]
service = "a"
resources = ["account/{name}"]
request = { sql = "UPDATE accounts SET cents = $2 WHERE name = $1", params = ["{name}", "{cents}"] }
"""


def story(lab):
    db = _lab.Postgres(
        lab,
        "CREATE TABLE accounts (name text PRIMARY KEY, cents bigint NOT NULL); INSERT INTO accounts VALUES ('ann', 100)",
    )
    lab.configure(CONFIG, a=db)
    client, steps = _lab.Cluster(lab).gateway().client(), []

    def read(tx):
        return tx.call("balance", {"name": "ann"})["rows"][0]["cents"]

    def add_ten(tx):
        cents = read(tx) if lab.control else tx.snapshot(read)
        steps.append("read")
        _lab.until(lambda: "added" in steps, 30)
        tx.call("set_balance", {"name": "ann", "cents": cents + 10})

    slow = _lab.Later(_lab.attempt, client, "ten", add_ten, 60)
    assert _lab.until(lambda: steps, 30), (slow.value, slow.error)
    _lab.commit(client, "fifty", lambda tx: tx.call("set_balance", {"name": "ann", "cents": read(tx) + 50}))
    steps.append("added")
    assert (ended := slow.get(65)), slow.error
    cents = db.one("SELECT cents FROM accounts")
    return (
        cents == (160 if ended == "committed" else 150),
        "160, or 150 and a refusal",
        f"{cents}, and the workflow that adds 10: {ended}",
    )


_lab.main(story)
