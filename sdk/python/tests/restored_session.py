"""Puts a database back to between two equal calls, and aborts. TestPythonALostSessionCallIsNotUndone runs this."""

import contextlib
import os
import sys

from sqlalchemy import create_engine, text
from sqlalchemy.orm import Session, sessionmaker

import sluice
from sluice.sqlalchemy import Database

engine = create_engine(os.environ["ENGINE_URL"])
app = sluice.App()
shop = Database(app, sessionmaker(engine))


def sql(statements: str) -> None:
    with engine.begin() as connection:
        connection.exec_driver_sql(statements)


def take_back(db: Session, result: None) -> None:
    db.execute(text("UPDATE points SET n = n - 100"))


@shop.reversible(undo=take_back, undo_leaves_trace=False, resources=["points"])
def award(db: Session) -> None:
    db.execute(text("UPDATE points SET n = n + 100"))


def meets_a_restore(tx: sluice.Tx) -> None:
    award(tx)
    sql("CREATE TABLE backup AS TABLE sluice_functions.calls")
    tx.call("award", {}, repeat=True)
    sql("UPDATE points SET n = 600")
    sql("DELETE FROM sluice_functions.calls; INSERT INTO sluice_functions.calls TABLE backup")
    raise LookupError


sql("CREATE TABLE points AS SELECT 500 AS n")
with app:
    with contextlib.suppress(LookupError):
        app.run(meets_a_restore)
    sys.stdin.read()  # until an undo has been parked
    with engine.connect() as connection:
        print(connection.scalar(text("SELECT n FROM points")))
