"""A SQL tool reads a table with a `json` column, in which one row has an escaped U+0000. No promise is open.
Another program can no longer update any column of that row.
--control: the escape is of another character."""

import _lab
import _shop
import _stream

CONFIG = _stream.CONFIG + _stream.sql_tool("account", "SELECT n FROM accounts WHERE name = $1")


def story(lab):
    note = r'"\u0001"' if lab.control else r'"\u0000"'
    db = _lab.Postgres(lab, _stream.SCHEMA + "CREATE TABLE accounts (name text PRIMARY KEY, n int, note json)")
    db.sql(f"INSERT INTO accounts VALUES ('ann', 0, '{note}'); UPDATE accounts SET n = 1")
    lab.configure(CONFIG + _shop.Services().config, a=db)
    updated = db.tries("UPDATE accounts SET n = 2")
    return updated == "done", "the update to be done", updated


_lab.main(story)
