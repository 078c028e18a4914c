"""With runtime.records in a database whose encoding is SQL_ASCII, which initdb
gives under LANG=C, or LATIN1 (--latin1),
`tools check` finds no mistake, and puts and gets work. Every search fails.
--control: the encoding is UTF8."""

import sys

import _shop
import database_lab


def story(lab, control):
    import sluice

    db = database_lab.Postgres(lab, "a")
    db.sql(
        f"CREATE DATABASE shop TEMPLATE template0 ENCODING '{'UTF8' if control else 'LATIN1' if '--latin1' in sys.argv else 'SQL_ASCII'}'"
    )
    lab.write_config(f'runtime.records = "{db.url().replace("/postgres?", "/shop?")}"\n[records.orders]\n')
    sound, said = lab.prepare_tables()
    if not sound:
        return "ncoding" in said, "a search that works, or an objection to the encoding", said.strip()
    lab.cluster()
    client = sluice.Client(lab.addr("g1"))
    client.run(lambda tx: tx.call("orders.put", {"key": "1", "value": 3}), id="put")
    ended = _shop.attempt(client, "find", lambda tx: tx.call("orders.find", {}))
    return ended == "committed", "a search that works, or an objection to the encoding", ended


database_lab.main(story)
