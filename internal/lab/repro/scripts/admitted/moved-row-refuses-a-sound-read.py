"""A workflow takes a cent from Ann, and then reads the names of the open accounts, or any one of them. Its write changes neither a name nor a state.
But it moves her row in the heap, so the read that is made in its place has another order, and the commit is refused for good.
--control: the reads are ordered by name."""

import _lab
import _shop
import _sql

READS = {
    "names": "SELECT array_agg(name %s) AS names FROM accounts WHERE state = $1",
    "tied": "SELECT name FROM (SELECT * FROM accounts WHERE state = $1 %s) a ORDER BY length(state)",
    "any_one": "SELECT name FROM accounts WHERE state = $1 %s LIMIT 1",
}


def story(lab):
    db, order = _lab.Postgres(lab, _sql.ACCOUNTS), "ORDER BY name" if lab.control else ""
    reads = "".join(_sql.read(name, sql % order, "state", "names/{state}") for name, sql in READS.items())
    lab.configure(_sql.RECORDS + _shop.take_tool("take", "accounts", "cents") + reads, a=db)
    client, ends = _lab.Cluster(lab).gateway().client(), []
    for read in READS:
        first = db.one("SELECT name FROM accounts")

        def pay(tx):
            tx.call("take", {"key": first, "n": 1})
            tx.call(read, {"state": "open"})

        ends.append(_lab.attempt(client, read, pay))
    return ends == ["committed"] * 3, "three commits", ends


_lab.main(story)
