"""One pallet is in stock. A workflow reserves it and books a carrier that decides, and a backup is taken meanwhile.
After the restore the operator makes the booking's write as `sluice parked` says. Without such a way, Sluice's own CHECK
refuses that write, since the pallet is held, and the next order books the pallet again.
--control: two pallets are in stock, so the operator's write fits, and the next order asks for two."""

import _lab
import _shop

CONFIG = """
[records]
stock = { service = "a", table = "stock", key_columns = ["sku"], columns = ["qty"], held.qty = "held" }
""" + _shop.take_tool("take", "stock", "qty")


def story(lab):
    pallets = 2 if lab.control else 1
    db = _lab.Postgres(
        lab,
        f"CREATE TABLE stock (sku text PRIMARY KEY, qty bigint NOT NULL); INSERT INTO stock VALUES ('pallet', {pallets})",
    )
    web = _shop.Services()
    lab.configure(CONFIG + web.config, a=db)
    cluster = _lab.Cluster(lab)

    def ship(n):
        return lambda tx: (tx.call("take", {"key": "pallet", "n": n}), tx.call("book", {"key": tx.id}))

    web.slow = True
    _lab.Later(_lab.attempt, cluster.gateway().client(), "o1", ship(1))
    assert _lab.until(lambda: web.made("book"), 30)
    backup = cluster.backup()
    cluster.stop()
    web.slow = False

    gateway = _lab.Cluster(lab, backup=backup).gateway()
    (parked,) = gateway.parked()
    first = parked["reason"].partition("start their transaction with ")[2]
    written = db.tries(f"{first}; UPDATE stock SET qty = qty - 1")
    done, said = gateway.cli("resolve", f"{parked['effect']}.{parked['round']}", "done")
    assert done, said
    ended = _lab.attempt(gateway.client(), "o2", ship(pallets), 15)
    return (
        written == "done" and web.made("book") == ["o1"],
        "the operator's write to be possible, and no pallet to be booked twice",
        f"the write: {written}; o2: {ended}; bookings {web.made('book')}; parked {gateway.parked()}",
    )


_lab.main(story)
