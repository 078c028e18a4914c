"""Orders take stock in one database, and money in another. The first is dropped and made anew, to restore a dump into it.
An order that was open commits meanwhile, and its gateway writes the lane's rows into the empty database, under the dump's keys.
So pg_restore skips all of sluice_progress, and loads the rest. The replay then repeats the dump's own order, and reports success.
--control: the open order commits after the restore."""

import contextlib
import threading

import _lab
import _shop

CONFIG = (
    """
[records]
stock = { service = "a", table = "stock", key_columns = ["name"], columns = ["n"] }
accounts = { service = "b", table = "accounts", key_columns = ["name"], columns = ["n"] }
"""
    + _shop.take_tool("take", "stock", "n")
    + _shop.take_tool("pay", "accounts", "n")
)
TABLE = "CREATE TABLE {0} (name text PRIMARY KEY, n bigint NOT NULL); INSERT INTO {0} VALUES ('x', 999)"


def story(lab):
    a, b = _lab.Postgres(lab, "CREATE DATABASE shop"), _lab.Postgres(lab, TABLE.format("accounts"))
    server, a.url = a.url, a.url.replace("/postgres?", "/shop?")
    a.sql(TABLE.format("stock"))
    lab.configure(CONFIG, a=a, b=b)
    gateway = _lab.Cluster(lab).gateway()
    client, called, thought = gateway.client(), threading.Event(), threading.Event()

    def order(n, think=lambda: None):
        return lambda tx: (tx.call("take", {"key": "x", "n": n}), tx.call("pay", {"key": "x", "n": n}), think())

    dump = lab.folder("dumps") / "dump"
    _lab.commit(client, "in-the-dump", order(100))
    a.tool("pg_dump", "-Fc", "-f", dump, a.url)
    _lab.commit(client, "lost", order(10))
    late = _lab.Later(_lab.attempt, client, "open", order(1, lambda: called.set() or thought.wait()), 60)
    assert called.wait(20)

    a.tool("psql", server, "-c", "DROP DATABASE shop WITH (FORCE)", "-c", "CREATE DATABASE shop")
    if not lab.control:
        thought.set()
    _lab.until(lambda: a.tries("SELECT 1 / count(*) FROM sluice_progress") == "done", 3)
    with contextlib.suppress(AssertionError):  # it also complains of each table that a gateway has made
        a.tool("pg_restore", "-d", a.url, dump)
    thought.set()
    assert _lab.until(lambda: "lost" in [p["workflow"] for p in gateway.parked()], 20)
    said = gateway.cli("replay", "a")[1]
    late.get(20)
    stock, money = a.one("SELECT n FROM stock"), b.one("SELECT n FROM accounts")
    return (
        stock == money or stock > money and bool(gateway.parked()),
        "as much stock taken as money, or a replay that stops",
        f"{999 - stock} of stock and {999 - money} of money, with {gateway.parked()} parked; the replay said: {said}",
    )


_lab.main(story)
