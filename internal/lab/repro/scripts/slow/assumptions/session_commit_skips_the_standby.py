"""A cancelled wait for the synchronous standby makes COMMIT succeed with a warning. sluice.sqlalchemy takes that for a commit, and a failover loses it.

Control: no watchdog cancels the wait.
"""

import time

import _lab
from processes import until


def story(lab, control):
    from sqlalchemy import create_engine, text
    from sqlalchemy.orm import sessionmaker

    from sluice.sqlalchemy import Database

    pg = _lab.Postgres(lab, "shop", "CREATE TABLE taken (name text PRIMARY KEY)", standby=True)
    lab.start(_lab.OUTSIDE)
    app = lab.app()

    def put_back(db, result: None, order: str) -> None:
        db.execute(text("DELETE FROM taken WHERE name = :order"), {"order": order})

    @Database(app, sessionmaker(create_engine(pg.engine_url()))).reversible(
        undo=put_back, undo_leaves_trace=False, resources=["order/{order}"]
    )
    def take(db, order: str) -> None:
        db.execute(text("INSERT INTO taken VALUES (:order)"), {"order": order})

    @app.workflow
    def sell(tx, order: str) -> None:
        take(tx, order)
        tx.call("send_mail", {"order": order})

    app.start()
    sell.start("first").result()
    assert until(lambda: lab.stubs.orders("/mail"), 20)
    pg.link.delay = 1000  # the standby is cut off
    sell.start("second")
    waiting = "FROM pg_stat_activity WHERE wait_event = 'SyncRep'"
    assert until(lambda: pg.sql("SELECT " + waiting), 20)
    time.sleep(1)
    if not control:
        pg.sql("SELECT pg_cancel_backend(pid) " + waiting)  # a watchdog for slow statements
    until(lambda: "second" in lab.stubs.orders("/mail"), 6)
    pg.fail_over()
    mailed, rows = lab.stubs.orders("/mail"), [name for (name,) in pg.sql("SELECT name FROM taken ORDER BY 1")]
    return (
        set(mailed) <= set(rows),
        "the promoted synchronous standby has the row of each workflow that has mailed",
        f"mailed {mailed}; rows {rows}",
    )


_lab.main(story)
