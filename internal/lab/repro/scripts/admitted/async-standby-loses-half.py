"""Database a has a standby with PostgreSQL's default, asynchronous replication, which
`sluice tools check` mentions and accepts. While the standby lags,
a workflow takes stock in a, takes money in b and mails. After a failover the
stock is back, while the money and the mail stand. Sluice parks
the workflow as lost. Another program then sells the unit that has come back, so `sluice replay` cannot mend it.
--control: the standby lags just as much, but is synchronous."""

import time

import _lab
import _shop

CONFIG = (
    """
[records]
stock = { service = "a", table = "stock", key_columns = ["sku"], columns = ["qty"] }
accounts = { service = "b", table = "accounts", key_columns = ["name"], columns = ["cents"] }
"""
    + _shop.take_tool("take", "stock", "qty")
    + _shop.take_tool("debit", "accounts", "cents")
)


def story(lab):
    primary = _lab.Postgres(
        lab, "CREATE TABLE stock (sku text PRIMARY KEY, qty bigint NOT NULL); INSERT INTO stock VALUES ('pallet', 2)"
    )
    b = _lab.Postgres(
        lab,
        "CREATE TABLE accounts (name text PRIMARY KEY, cents bigint NOT NULL); INSERT INTO accounts VALUES ('ann', 200)",
    )
    standby, web = _lab.Postgres(lab, follows=primary), _shop.Services()
    if lab.control:
        primary.sql("ALTER SYSTEM SET synchronous_standby_names = '*'"), primary.sql("SELECT pg_reload_conf()")
    print(
        lab.configure(
            CONFIG + web.config + _lab.database("a", primary, standby), may_refuse="synchronous", a=primary, b=b
        )
    )
    gateway = _lab.Cluster(lab).gateway()
    client = gateway.client()

    def sell(tx):
        tx.call("take", {"key": "pallet", "n": 1})
        tx.call("debit", {"key": "ann", "n": 100})
        tx.call("mail", {"key": tx.id})

    _lab.commit(client, "o1", sell)
    standby.catch_up(primary)
    standby.wal.held = True
    ended = _lab.attempt(client, "o2", sell, 15)
    _lab.until(lambda: ended != "committed" or "o2" in web.made("mail"), 10)
    primary.process.stop(), standby.promote()
    time.sleep(5)

    def state():
        return (standby.one("SELECT qty FROM stock"), b.one("SELECT cents FROM accounts"), len(web.made("mail")))

    whole = _lab.until(lambda: state() == (0, 0, 2) or ended != "committed" and state() == (1, 100, 1), 10)
    got = (
        f"o2: {ended}; after the failover stock %s, cents %s, %s mails, parked {_shop.brief(gateway.parked())}"
        % state()
    )
    if not whole:
        standby.sql("UPDATE stock SET qty = qty - 1 WHERE qty > 0")
        got += f"; after another program sold that unit, replay said: {gateway.cli('replay', 'a')[1][:300]}"
    return whole, "a confirmed sale stays whole (stock 0, cents 0, 2 mails), and any other is whole or absent", got


_lab.main(story)
