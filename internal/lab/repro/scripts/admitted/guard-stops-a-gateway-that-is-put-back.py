"""An operator follows the changelog's first two steps from 0.3.0: restart each node,
and run the SQL that `sluice tools check` prints. Until `upgrade finish`, any node
can be put back. But a gateway of 0.3.0 takes the guard's triggers for the user's,
and refuses every workflow that writes a row and books.
--control: the SQL is not run."""

import subprocess

import _lab
import _shop
from launch import CHECKOUT

OLD = "ae0300e5"  # release 0.3.0
SCHEMA = "CREATE TABLE orders (id text PRIMARY KEY, sku text)"
CONFIG = """
[records]
orders = { service = "a", table = "orders", key_columns = ["id"], columns = ["sku"], own_keys = true }
""" + _shop.record_tools("orders")


def build_old(folder):
    folder.mkdir()
    source = subprocess.check_output(["git", "-C", CHECKOUT, "archive", OLD])
    subprocess.run(["tar", "-x", "-C", folder], input=source, check=True)
    subprocess.run(["go", "build", "-buildvcs=false", "-trimpath", "./cmd/sluice"], cwd=folder, check=True)
    return str(folder / "sluice")


def story(lab):
    new, old = lab.binary, build_old(lab.dir / "old")
    db, web = _lab.Postgres(lab, SCHEMA), _shop.Services()

    def ship_with(binary, key):
        def ship(tx):
            tx.call("put_orders", {"key": key, "value": {"sku": "pallet"}})
            tx.call("book", {"key": key})

        lab.binary = binary
        gateway = cluster.gateway()
        ended = _lab.attempt(gateway.client(), key, ship)
        gateway.process.stop()
        return ended

    lab.binary = old
    lab.configure(CONFIG + web.config, a=db)
    cluster = _lab.Cluster(lab)
    assert ship_with(old, "before") == "committed"
    for i, replica in enumerate(cluster.replicas):
        replica.stop()
        lab.spawn(f"upgraded{i}", new, *replica.args[1:])
    assert ship_with(new, "upgraded") == "committed"
    if not lab.control:
        lab.configure(CONFIG + web.config, a=db)
    ended = ship_with(old, "put-back")
    return ended == "committed", "a commit through the gateway that was put back", ended


_lab.main(story)
