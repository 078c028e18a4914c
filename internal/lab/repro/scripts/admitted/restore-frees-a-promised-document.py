"""As restore-frees-a-promised-row, but the docks are documents that `runtime.records` keeps in PostgreSQL.
--control: the backup is taken after the first workflow has committed."""

import _lab
import _shop


def story(lab):
    db, web = _lab.Postgres(lab), _shop.Services()
    lab.configure('runtime.records = "a"\n[records.docks]\nsole_writer = true\n' + web.config, a=db)
    cluster = _lab.Cluster(lab)
    client = cluster.gateway().client()
    _lab.commit(client, "open", lambda tx: tx.call("docks.put", {"key": "7", "value": {"taken_by": ""}}))

    def ship(tx):
        if not tx.call("docks.get", {"key": "7"})["taken_by"]:
            tx.call("docks.put", {"key": "7", "value": {"taken_by": tx.id}})
            tx.call("book", {"key": tx.id})

    web.slow = not lab.control
    first = _lab.Later(_lab.attempt, client, "o1", ship)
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
