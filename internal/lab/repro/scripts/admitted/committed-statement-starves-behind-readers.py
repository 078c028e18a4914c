"""Some bookings read Ann's account with SQL, and others her points. A workflow commits an irreversible statement that
updates Bob's account and his points. Only the first table ever gives its writers a turn, so the statement is never run.
--slow: the bookings read only accounts, but the carrier takes 7 s, which outlasts the turn.
--control: the bookings read only accounts."""

import sys

import _lab
import _stream

SCHEMA = """CREATE TABLE accounts (name text PRIMARY KEY, n int); INSERT INTO accounts VALUES ('ann', 0), ('bob', 0);
CREATE TABLE points AS TABLE accounts"""
CREDIT = "WITH p AS (UPDATE points SET n = n + 1 WHERE name = $1) UPDATE accounts SET n = n + 1 WHERE name = $1"
CONFIG = (
    _stream.sql_tool("account", "SELECT n FROM accounts WHERE name = $1")
    + _stream.sql_tool("points", "SELECT n FROM points WHERE name = $1")
    + _stream.sql_tool("credit", CREDIT, "irreversible")
    + "never_refuses = true\nschema.additionalProperties = true\n"
)


def story(lab):
    slow = "--slow" in sys.argv
    shop = _stream.Shop(lab, SCHEMA, CONFIG, 7 if slow else 1.5)
    shop.keep_shipping("account", "account" if slow or lab.control else "points", key="ann")
    assert _lab.until(lambda: len(shop.web.made("book")) > 4, 30)
    _lab.commit(shop.client, "credit", lambda tx: tx.call("credit", {"key": "bob"}))
    credits = _lab.until(lambda: shop.db.one("SELECT n FROM accounts WHERE name = 'bob'"), 50)
    return (
        credits == 1,
        "Bob's credit within 50 s of its commit",
        f"{credits} credits after {len(shop.web.made('mail'))} bookings, parked {shop.gateway.parked()}",
    )


_lab.main(story)
