"""A session's function multiplies an integer column by a rate from a dict with no type. SQLAlchemy casts the rate to an integer.

Control: the function makes a `Decimal` of the rate itself.
"""

from decimal import Decimal
from typing import Any

import _lab

SCHEMA = "CREATE TABLE prices (id int PRIMARY KEY, cents int NOT NULL); INSERT INTO prices VALUES (1, 1000)"


def story(lab, control):
    from sqlalchemy import Integer, column, create_engine, table, update
    from sqlalchemy.orm import sessionmaker

    from sluice.sqlalchemy import Database

    prices = table("prices", column("cents", Integer))

    def reprice(db, offer: dict[str, Any]) -> None:
        db.execute(update(prices).values(cents=prices.c.cents * (Decimal(offer["rate"]) if control else offer["rate"])))

    pg = _lab.Postgres(lab, "shop", SCHEMA)
    lab.start(_lab.OUTSIDE)
    app = lab.app()
    tool = Database(app, sessionmaker(create_engine(pg.engine_url()))).reversible(
        undo=lambda db, result, offer: None, undo_leaves_trace=True, resources=["prices"]
    )(reprice)
    app.start()
    app.run(lambda tx: tool(tx, {"rate": Decimal("0.80")}))
    [(cents,)] = pg.sql("SELECT cents FROM prices")
    return cents == 800, "a price of 800", cents


_lab.main(story)
