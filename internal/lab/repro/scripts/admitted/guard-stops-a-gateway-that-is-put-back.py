"""An operator follows the changelog from 0.5.0: restart the replicas, and run the SQL that the new
`sluice tools check` prints. Until `upgrade finish`, any node can be put back. A gateway
of the last release must not take the new guard's triggers for the user's, or it refuses every workflow
that writes a row and books.
--control: the SQL is not run."""

import _lab
import _shop
from _releases import build_old

SCHEMA = "CREATE TABLE orders (id text PRIMARY KEY, sku text)"
CONFIG = """
[records]
orders = { service = "a", table = "orders", key_columns = ["id"], columns = ["sku"], own_keys = true }
""" + _shop.record_tools("orders")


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
    if not lab.control:
        lab.binary = new
        lab.configure(CONFIG + web.config, a=db)
        assert ship_with(new, "upgraded") == "committed"
    ended = ship_with(old, "put-back")
    return ended == "committed", "a commit through the gateway that was put back", ended


_lab.main(story)
