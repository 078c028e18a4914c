"""At REPEATABLE READ a snapshot begins with the first query, so code takes its LOCK TABLE first. sluice.sqlalchemy's own query has come before that.

Control: the same function runs on the same sessionmaker outside Sluice.
"""

import _lab
from processes import until


def story(lab, control):
    from sqlalchemy import create_engine, text
    from sqlalchemy.orm import sessionmaker

    from sluice.sqlalchemy import Database

    pg = _lab.Postgres(lab, "shop", "CREATE TABLE seats (buyer text PRIMARY KEY)")
    sessions = sessionmaker(create_engine(pg.engine_url(), isolation_level="REPEATABLE READ"))

    def sell_last_seat(db, buyer: str) -> bool:
        db.execute(text("LOCK TABLE seats IN EXCLUSIVE MODE"))
        if db.scalar(text("SELECT count(*) FROM seats")):
            return False
        db.execute(text("INSERT INTO seats VALUES (:buyer)"), {"buyer": buyer})
        return True

    def alone():
        with sessions.begin() as db:
            return sell_last_seat(db, "ann")

    def give_back(db, result: bool, buyer: str) -> None:
        db.execute(text("DELETE FROM seats WHERE buyer = :buyer"), {"buyer": buyer})

    lab.start(_lab.OUTSIDE)
    app = lab.app()
    tool = Database(app, sessions).reversible(undo=give_back, undo_leaves_trace=False, resources=["seats"])(
        sell_last_seat
    )
    app.start()
    with sessions.begin() as db:  # the shop's other code
        assert sell_last_seat(db, "bob")
        sold = _lab.in_background(alone if control else lambda: app.run(lambda tx: tool(tx, "ann")).value)
        assert until(lambda: pg.sql("SELECT FROM pg_locks WHERE NOT granted"), 20), sold
    assert until(lambda: sold, 20) and isinstance(sold[0], bool), sold
    buyers = [buyer for (buyer,) in pg.sql("SELECT buyer FROM seats ORDER BY 1")]
    return buyers == ["bob"], "the last seat is sold once", f"it is sold to {buyers}"


_lab.main(story)
