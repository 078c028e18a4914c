"""A workflow sees a balance in a snapshot, reads it again with its own tx as the manual says, and adds 10 to that.
It fails with "seen only in a snapshot" if one of that read and that write is SQL and the other a record's.
--control: it takes no snapshot."""

import _lab
import _sql

CONFIG = (
    _sql.RECORDS
    + _sql.read("balance", "SELECT cents, state FROM accounts WHERE name = $1", "name", "account/{name}")
    + _sql.tool("set", "UPDATE accounts SET cents = $2 WHERE name = $1", "name cents", "account/{name}")
)


def story(lab):
    db = _lab.Postgres(lab, _sql.ACCOUNTS)
    lab.configure(CONFIG, a=db)
    client, ends, balance = _lab.Cluster(lab).gateway().client(), [], _sql.reads("balance")
    for read, write in (_sql.get, _sql.writes("set")), (balance, _sql.put):

        def add_ten(tx):
            if not lab.control:
                tx.snapshot(balance)
            write(tx, read(tx) + 10)

        ends.append(_lab.attempt(client, f"ten-{len(ends)}", add_ten))
    cents = db.one("SELECT cents FROM accounts WHERE name = 'ann'")
    return cents == 120, "120", f"{cents}, and {ends}"


_lab.main(story)
