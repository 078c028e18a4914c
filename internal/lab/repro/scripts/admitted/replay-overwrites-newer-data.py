"""A workflow puts a customer's address, and an asynchronous standby that lacks
that commit is promoted. Another program then stores a
newer address there. `sluice replay` overwrites it with the older one, and reports full success.
--control: the other program changes another customer."""

import _lab
import _shop

SCHEMA = "CREATE TABLE customers (name text PRIMARY KEY, address text NOT NULL); INSERT INTO customers VALUES ('ann', 'first'), ('bob', 'first')"
CONFIG = (
    '[records]\ncustomers = { service = "a", table = "customers", key_columns = ["name"], columns = ["address"] }\n'
    + _shop.record_tools("customers")
)


def story(lab):
    primary = _lab.Postgres(lab, SCHEMA)
    standby = _lab.Postgres(lab, follows=primary)
    lab.configure(CONFIG + _lab.database("a", primary, standby, lossy=True), a=primary)
    gateway = _lab.Cluster(lab).gateway()
    client = gateway.client()

    def move(tx):
        return tx.call("put_customers", {"key": "ann", "value": {"address": tx.id}})

    _lab.commit(client, "second", move)
    standby.catch_up(primary)
    standby.wal.held = True
    confirmed = _lab.attempt(client, "third", move, 15) == "committed"
    primary.process.stop(), standby.promote()

    def address(name):
        return standby.one(f"SELECT address FROM customers WHERE name = '{name}'")

    assert _lab.until(lambda: gateway.parked() or address("ann") == "third", 30) or not confirmed
    name = "bob" if lab.control else "ann"
    standby.sql(f"UPDATE customers SET address = 'newest' WHERE name = '{name}'")
    said = gateway.cli("replay", "a")[1]
    return (
        address(name) == "newest",
        "the address 'newest' stays, with the older put parked if need be",
        f"the address is '{address(name)}', {len(gateway.parked())} parked, and replay said: {said}",
    )


_lab.main(story)
