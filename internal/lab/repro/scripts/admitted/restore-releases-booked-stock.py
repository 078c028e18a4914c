"""One pallet is in stock. A workflow reserves it and books a carrier that decides,
and a backup is taken while the carrier's answer is on its way.
The cluster is lost, and restored. It parks that workflow, since its booking may
stand, and yet releases its pallet, which a second workflow books.
--control: the backup is taken after the first workflow has committed."""

import _lab
import _shop

CONFIG = """
[records]
stock = { service = "a", table = "stock", key_columns = ["sku"], columns = ["qty"], held.qty = "held" }
""" + _shop.take_tool("take", "stock", "qty")


def story(lab):
    db = _lab.Postgres(
        lab,
        "CREATE TABLE stock (sku text PRIMARY KEY, qty bigint NOT NULL); INSERT INTO stock VALUES ('pallet', 1), ('crate', 9)",
    )
    web = _shop.Services()
    lab.configure(CONFIG + web.config, a=db)
    cluster = _lab.Cluster(lab)

    def ship(tx):
        tx.call("take", {"key": "pallet", "n": 1})
        tx.call("book", {"key": tx.id})

    web.slow = not lab.control
    first = _lab.Later(_lab.attempt, cluster.gateway().client(), "o1", ship)
    assert _lab.until(lambda: first.value == "committed" or web.slow and web.made("book"), 30), first.value
    backup = cluster.backup()
    cluster.stop()
    web.slow = False

    gateway = _lab.Cluster(lab, backup=backup).gateway()
    client = gateway.client()
    print("a sale of a crate:", _lab.attempt(client, "crate", lambda tx: tx.call("take", {"key": "crate", "n": 1}), 20))
    _lab.until(lambda: not db.one("SELECT sum(held) FROM stock"), 5)
    ended = _lab.attempt(client, "o2", ship, 15)
    return (
        web.made("book") == ["o1"],
        "one booking for the one pallet, until an operator has settled o1",
        f"bookings {web.made('book')}, o2: {ended}, parked {_shop.brief(gateway.parked())}",
    )


_lab.main(story)
