"""One disaster takes the cluster and its database. The database's dump lacks the sale of the last pallet. Sluice's backup has it, and is of 0.2.0.
The operator restores both with this release, and runs `upgrade finish`. Nothing is parked, and the pallet is sold again.
--control: the backup is of this release."""

import subprocess

import _lab
import _shop
from launch import CHECKOUT

OLD = "7b7186fe"  # release 0.2.0
CONFIG = """
[records]
stock = { service = "a", table = "stock", key_columns = ["sku"], columns = ["qty"] }
""" + _shop.take_tool("take", "stock", "qty")


def build_old(folder):
    folder.mkdir()
    source = subprocess.check_output(["git", "-C", CHECKOUT, "archive", OLD])
    subprocess.run(["tar", "-x", "-C", folder], input=source, check=True)
    subprocess.run(["go", "build", "-buildvcs=false", "-trimpath", "./cmd/sluice"], cwd=folder, check=True)
    return str(folder / "sluice")


def story(lab):
    new = lab.binary
    if not lab.control:
        lab.binary = build_old(lab.dir / "old")
    db = _lab.Postgres(
        lab, "CREATE TABLE stock (sku text PRIMARY KEY, qty bigint NOT NULL); INSERT INTO stock VALUES ('pallet', 2)"
    )
    lab.configure(CONFIG, a=db)
    cluster = _lab.Cluster(lab)
    client = cluster.gateway().client()

    def sell(tx):
        tx.call("take", {"key": "pallet", "n": 1})

    _lab.commit(client, "o1", sell)
    dump = db.dump()
    _lab.commit(client, "o2", sell)
    backup = cluster.backup()
    cluster.stop()
    db.restore(dump)

    lab.binary = new
    gateway = _lab.Cluster(lab, backup=backup).gateway()
    assert _lab.until(lambda: gateway.cli("upgrade", "finish")[0], 30)
    ended = _lab.attempt(gateway.client(), "o3", sell, 6)
    return (
        ended != "committed",
        "no third sale of two pallets",
        f"o2: {gateway.post('GetOutcome', workflow='o2')['state']}, o3: {ended}, parked {_shop.brief(gateway.parked())}",
    )


_lab.main(story)
