"""A shop's sessions switch to a tenant's role for each transaction, with SET LOCAL ROLE, so that row security applies.
The same function runs on a plain session, as a reversible tool, and as an irreversible one. All three must insert their row.
--control sets the tenant's id, and leaves the role as it is.
"""

import logging

from _lab import TMP, Nodes, Postgres, verdict
from _shop import as_role, outcome, sessions
from launch import CONTROL
from processes import until
from sqlalchemy import event, text

import sluice
from sluice.sqlalchemy import Database

pg = Postgres()
pg.sql("""CREATE ROLE shop LOGIN; CREATE ROLE tenant; GRANT tenant TO shop; GRANT CREATE ON DATABASE postgres TO shop;
    CREATE TABLE notes (tenant text DEFAULT current_setting('app.tenant'), how text); GRANT ALL ON notes TO tenant;
    ALTER TABLE notes ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON notes USING (tenant = current_setting('app.tenant'))""")
Session = sessions(as_role(pg, "shop"))
event.listen(
    Session,
    "after_begin",
    lambda _, __, c: c.exec_driver_sql(
        "SET LOCAL app.tenant = 'acme'" + ("" if CONTROL else "; SET LOCAL ROLE tenant")
    ),
)


def note(db, how: str) -> None:
    db.execute(text("INSERT INTO notes (how) VALUES (:how)"), {"how": how})


def erase(db, result: None, how: str) -> None:
    db.execute(text("DELETE FROM notes WHERE how = :how"), {"how": how})


with Session.begin() as db:
    note(db, "plain")
logging.getLogger("sluice").addHandler(logging.FileHandler(f"{TMP}/worker.log"))
nodes = Nodes()
app = sluice.App(nodes.address)
shop = Database(app, Session)
now = shop.reversible(name="now", undo=erase, undo_leaves_trace=False, resources=["note/{how}"])(note)
later = shop.irreversible(name="later", never_refuses=True, resources=["note/{how}"])(note)


@app.workflow
def write_note(tx, how: str) -> None:
    (now if how == "now" else later)(tx, how)


app.start()
states, reason = outcome(app, [write_note.start(how).id for how in ("now", "later")], 20)


def rows():
    return pg.sql("SELECT how FROM notes ORDER BY 1").split()


until(lambda: len(rows()) == 3, 10)
print(nodes.cli("status")[1])
verdict(rows() == ["later", "now", "plain"], "three rows", f"{states} and the rows {rows()} on {pg.version}. {reason}")
