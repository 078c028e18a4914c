"""One statement logs a payment of 2.5 in its WITH clause, and takes it from a wallet if it is over 0. The query that locks
the wallet lacks that clause, so PostgreSQL takes the amount for an integer there, and the commit is refused.
--control: the statement says $2::numeric > 0."""

import _lab
import _sql

SCHEMA = """CREATE TABLE wallets (name text PRIMARY KEY, balance numeric); INSERT INTO wallets VALUES ('ann', 10.5);
CREATE TABLE payments (name text, amount numeric)"""
PAY = "WITH logged AS (INSERT INTO payments VALUES ($1, $2)) UPDATE wallets SET balance = balance - $2 WHERE name = $1 AND $2%s > 0"


def story(lab):
    db = _lab.Postgres(lab, SCHEMA)
    lab.configure(_sql.tool("pay", PAY % ("::numeric" * lab.control), "name amount", "wallet/{name}"), a=db)
    client = _lab.Cluster(lab).gateway().client()
    ended = _lab.attempt(client, "pay", lambda tx: tx.call("pay", {"name": "ann", "amount": 2.5}))
    left = db.one("SELECT balance FROM wallets")
    return left == 8, "8 left", f"{left} left, and {ended}"


_lab.main(story)
