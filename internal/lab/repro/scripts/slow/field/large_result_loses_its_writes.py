"""A month's billing runs after the commit, as an irreversible function with a SQLAlchemy session. It inserts 8,000 invoices,
and returns their ids, which come to over 256 KiB. A mail follows. The invoices must exist, or the call must stay owed or be parked.
--control bills 6,000 customers, whose ids fit.
"""

import time

from _lab import Nodes, Postgres, need, verdict
from _shop import outcome, sessions
from launch import CONTROL
from processes import until
from sqlalchemy import text

import sluice
from sluice.sqlalchemy import Database

CUSTOMERS = 6000 if CONTROL else 8000
pg = Postgres()
pg.sql("CREATE TABLE invoices (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), customer int NOT NULL)")
nodes = Nodes()
app, mails = sluice.App(nodes.address), []
shop = Database(app, sessions(pg.url))


@shop.irreversible(never_refuses=True, resources=["billing"])
def bill(db, customers: int) -> list[str]:
    return list(
        db.scalars(
            text("INSERT INTO invoices (customer) SELECT generate_series(1, :n) RETURNING id::text"), {"n": customers}
        )
    )


@app.irreversible(never_refuses=True, dedupe="none", resources=["billing"])
def mail(words: str) -> None:
    mails.append(words)


@app.workflow
def close_month(tx) -> None:
    bill(tx, CUSTOMERS)
    mail(tx, "The invoices are out.")


app.start()
states, _ = outcome(app, [close_month.options(id="month/1").start().id], 30)
need(states == {"COMMITTED": 1}, states)
until(lambda: mails, 20)
time.sleep(3)
invoices = int(pg.sql("SELECT count(*) FROM invoices"))
print(nodes.cli("status")[1], nodes.cli("parked")[1], nodes.cli("why", "month/1")[1], sep="\n")
verdict(
    invoices == CUSTOMERS or not mails,
    f"{CUSTOMERS} invoices before the mail",
    f"a commit, {invoices} invoices and {len(mails)} mails on {pg.version}",
)
