"""A workflow looks at Bob's account in a snapshot, and then sets Ann's, which no snapshot has seen. It fails if one of the two is SQL
and the other a record's. So does a statement that only inserts into a log, if it begins with WITH.
--control: it looks with its own tx."""

import _lab
import _sql

LOG = "WITH v AS (SELECT $1::text, $2::bigint) INSERT INTO log SELECT * FROM v"
CONFIG = (
    _sql.RECORDS
    + _sql.read("balance", "SELECT cents FROM accounts WHERE name = $1", "name", "account/{name}")
    + _sql.tool("set", "UPDATE accounts SET cents = $2 WHERE name = $1", "name cents", "account/{name}")
    + _sql.tool("log", LOG, "name cents", "account/{name}")
)
CASES = [
    (lambda tx: _sql.get(tx, "bob"), _sql.writes("set")),
    (lambda tx: tx.call("balance", {"name": "bob"}), _sql.put),
    (_sql.reads("balance"), _sql.writes("log")),
]


def story(lab):
    lab.configure(CONFIG, a=_lab.Postgres(lab, _sql.ACCOUNTS + "CREATE TABLE log (name text, cents bigint)"))
    client, ends = _lab.Cluster(lab).gateway().client(), []
    for look, write in CASES:

        def work(tx):
            look(tx) if lab.control else tx.snapshot(look)
            write(tx, 5)

        ends.append(_lab.attempt(client, f"work-{len(ends)}", work))
    return ends == ["committed"] * 3, "three commits", ends


_lab.main(story)
