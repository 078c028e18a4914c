"""An operator takes a backup of 0.3.0, as step 1 of the upgrade says, and upgrades. Under the new release a workflow reserves the last
pallet, and its carrier books. The cluster is lost meanwhile. The operator restores that backup and runs `upgrade finish`, as the runbook says.
The pallet is released with nothing parked, and is booked again.
--control: the backup is taken after `upgrade finish`."""

import subprocess

import _lab
import _shop
from launch import CHECKOUT

OLD = "ae0300e5"  # release 0.3.0
CONFIG = """
[records]
stock = { service = "a", table = "stock", key_columns = ["sku"], columns = ["qty"], held.qty = "held" }
""" + _shop.take_tool("take", "stock", "qty")


def build_old(folder):
    folder.mkdir()
    source = subprocess.check_output(["git", "-C", CHECKOUT, "archive", OLD])
    subprocess.run(["tar", "-x", "-C", folder], input=source, check=True)
    subprocess.run(["go", "build", "-buildvcs=false", "-trimpath", "./cmd/sluice"], cwd=folder, check=True)
    return str(folder / "sluice")


def story(lab):
    new, lab.binary = lab.binary, build_old(lab.dir / "old")
    db = _lab.Postgres(
        lab, "CREATE TABLE stock (sku text PRIMARY KEY, qty bigint NOT NULL); INSERT INTO stock VALUES ('pallet', 1)"
    )
    web = _shop.Services()
    lab.configure(CONFIG + web.config, a=db)
    cluster = _lab.Cluster(lab)
    cluster.gateway()
    backup = None if lab.control else cluster.backup()

    def finish(gateway):
        assert _lab.until(lambda: gateway.cli("upgrade", "finish")[0], 30)
        return gateway

    cluster.stop()
    lab.binary = new
    cluster.replicas = [lab.spawn(f"new{i}", new, *p.args[1:]) for i, p in enumerate(cluster.replicas)]
    lab.configure(CONFIG + web.config, a=db)
    gateway = finish(cluster.gateway())
    backup = backup or cluster.backup()

    def ship(tx):
        tx.call("take", {"key": "pallet", "n": 1})
        tx.call("book", {"key": tx.id})

    web.slow = True
    _lab.Later(_lab.attempt, gateway.client(), "o1", ship)
    assert _lab.until(lambda: web.made("book"), 30)
    cluster.stop()
    web.slow = False

    gateway = finish(_lab.Cluster(lab, backup=backup).gateway())
    ended = _lab.attempt(gateway.client(), "o2", ship, 8)
    return (
        web.made("book") == ["o1"],
        "one booking for the one pallet, until an operator has settled o1",
        f"bookings {web.made('book')}, o2: {ended}, parked {_shop.brief(gateway.parked())}",
    )


_lab.main(story)
