"""A workflow closes a dock with a put, and books its repair. A backup is taken during that call, and the restored cluster parks
the workflow. Its row should stay reserved, so that readers wait. Yet a second workflow reads that the dock is open, and books a shipment.
--control: the backup is taken after the first workflow has committed."""

import _lab
import _shop
import _stream

SCHEMA = "CREATE TABLE docks (name text PRIMARY KEY, open boolean); INSERT INTO docks VALUES ('7', true)"
CONFIG = """
docks = { service = "a", table = "docks", key_columns = ["name"], columns = ["open"], sole_writer = true }
""" + _shop.record_tools("docks")


def story(lab):
    db, web = _lab.Postgres(lab, _stream.SCHEMA + SCHEMA), _shop.Services()
    lab.configure(_stream.CONFIG + CONFIG + web.config, a=db)
    cluster = _lab.Cluster(lab)
    client = cluster.gateway().client()

    def close(tx):
        tx.call("put_docks", {"key": "7", "value": {"open": False}})
        tx.call("book", {"key": tx.id})

    def ship(tx):
        if tx.call("get_docks", {"key": "7"})["open"]:
            tx.call("put_orders", {"key": tx.id, "value": {"n": 1}})
            tx.call("book", {"key": tx.id})

    web.slow = not lab.control
    first = _lab.Later(_lab.attempt, client, "o1", close)
    assert _lab.until(lambda: first.value == "committed" or web.slow and web.made("book"), 30), first.value
    backup = cluster.backup()
    cluster.stop()
    web.slow = False

    gateway = _lab.Cluster(lab, backup=backup).gateway()
    ended = _lab.attempt(gateway.client(), "o2", ship, 6)
    return (
        web.made("book") == ["o1"],
        "no second booking, until an operator has settled o1",
        f"bookings {web.made('book')}, o2: {ended}, parked {_shop.brief(gateway.parked())}",
    )


_lab.main(story)
