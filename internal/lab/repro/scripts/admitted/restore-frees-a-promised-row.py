"""A workflow finds a dock free, takes it with a put, and books a carrier that decides. A backup is taken while the carrier's
answer is on its way. The restored cluster parks that workflow, whose rows must stay reserved until it is resolved.
Yet a second workflow finds the dock free, takes it and books it too.
--control: the backup is taken after the first workflow has committed."""

import _lab
import _shop

CONFIG = """
[records]
docks = { service = "a", table = "docks", key_columns = ["name"], columns = ["taken_by"], sole_writer = true }
""" + _shop.record_tools("docks")


def story(lab):
    db = _lab.Postgres(
        lab, "CREATE TABLE docks (name text PRIMARY KEY, taken_by text NOT NULL); INSERT INTO docks VALUES ('7', '')"
    )
    web = _shop.Services()
    lab.configure(CONFIG + web.config, a=db)
    cluster = _lab.Cluster(lab)

    def ship(tx):
        if not tx.call("get_docks", {"key": "7"})["taken_by"]:
            tx.call("put_docks", {"key": "7", "value": {"taken_by": tx.id}})
            tx.call("book", {"key": tx.id})

    web.slow = not lab.control
    first = _lab.Later(_lab.attempt, cluster.gateway().client(), "o1", ship)
    assert _lab.until(lambda: first.value == "committed" or web.slow and web.made("book"), 30), first.value
    backup = cluster.backup()
    cluster.stop()
    web.slow = False

    gateway = _lab.Cluster(lab, backup=backup).gateway()
    ended = _lab.attempt(gateway.client(), "o2", ship, 8)
    return (
        web.made("book") == ["o1"],
        "one booking of the dock, until an operator has settled o1",
        f"bookings {web.made('book')}, o2: {ended}, parked {[p['reason'] for p in gateway.parked()]}",
    )


_lab.main(story)
