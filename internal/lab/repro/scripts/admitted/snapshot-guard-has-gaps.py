"""A workflow reads 100 in a snapshot, another adds 50, and the first writes 110 back and commits. It gets past the guard in six ways.
--control: it reads with its own tx, and is repaired."""

import _lab
import _sql

SCHEMA = """CREATE VIEW balances AS SELECT name, cents FROM accounts;
CREATE FUNCTION store(n text, c bigint) RETURNS void LANGUAGE sql AS 'UPDATE accounts SET cents = c WHERE name = n'"""
ANN = "account/{name}"
BOTH = "UPDATE accounts SET cents = CASE name WHEN $1 THEN $2::bigint ELSE $4::bigint END WHERE name IN ($1, $3)"
JOINED = "UPDATE accounts a SET cents = v.cents + v.fee FROM (VALUES ($1::text, $2::bigint, 0)) v (name, cents, fee) WHERE a.name = v.name"
CONFIG = (
    _sql.RECORDS
    + _sql.read("balance", "SELECT cents FROM accounts WHERE name = $1", "name", ANN)
    + _sql.read("view", "SELECT cents FROM balances WHERE name = $1", "name", ANN)
    + _sql.read("state", "SELECT state FROM accounts WHERE name = $1", "name", ANN)
    + _sql.tool("set", "UPDATE accounts SET cents = $2 WHERE name = $1", "name cents", ANN)
    + _sql.tool("set_view", "UPDATE balances SET cents = $2 WHERE name = $1", "name cents", ANN)
    + _sql.tool("set_function", "SELECT store($1, $2)", "name cents", ANN)
    + _sql.tool("set_joined", JOINED, "name cents", ANN)
    + _sql.tool("set_both", BOTH, "name cents other rest", ANN, "account/{other}")
)


def if_open(tx, cents):
    tx.call("state", {"name": "ann"})
    _sql.writes("set")(tx, cents)


def transfer(tx, cents):
    tx.call("set_both", {"name": "ann", "cents": cents, "other": "bob", "rest": _sql.get(tx, "bob") - 10})


ROUTES = {
    "another-column-is-read": (_sql.reads("balance"), if_open),
    "another-row-is-read": (_sql.get, transfer),
    "read-of-a-view": (_sql.reads("view"), _sql.put),
    "write-of-a-view": (_sql.get, _sql.writes("set_view")),
    "write-by-a-function": (_sql.get, _sql.writes("set_function")),
    "seeming-add": (_sql.reads("balance"), _sql.writes("set_joined")),
}


def story(lab):
    db = _lab.Postgres(lab, _sql.ACCOUNTS + SCHEMA)
    lab.configure(CONFIG, a=db)
    client, lost = _lab.Cluster(lab).gateway().client(), {}
    for route, (read, write) in ROUTES.items():
        db.sql("UPDATE accounts SET cents = 100")
        steps = []

        def add_ten(tx):
            cents = read(tx) if lab.control else tx.snapshot(read)
            steps.append("read")
            _lab.until(lambda: "added" in steps, 30)
            write(tx, cents + 10)

        slow = _lab.Later(_lab.attempt, client, route, add_ten)
        assert _lab.until(lambda: steps, 30), (slow.value, slow.error)
        _lab.commit(client, "rival-" + route, lambda tx: _sql.put(tx, _sql.get(tx) + 50))
        steps.append("added")
        assert (ended := slow.get(35)), slow.error
        assert ended == "committed" or not lab.control, ended
        if (cents := db.one("SELECT cents FROM accounts WHERE name = 'ann'")) != (160 if ended == "committed" else 150):
            lost[route] = cents
    return not lost, "160, or 150 and a refusal", f"wrong balances: {lost}"


_lab.main(story)
