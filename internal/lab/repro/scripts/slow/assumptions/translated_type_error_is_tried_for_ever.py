"""A session's function catches the TypeError of `int(None)`, and raises its own ValueError. That no must end the workflow, as in 0.5.0.

Control: the function tests for None, and raises the same error.
"""

import _lab
from processes import until


def story(lab: _lab.Lab, control: bool) -> tuple[bool, object, object]:
    from sqlalchemy import create_engine
    from sqlalchemy.orm import Session, sessionmaker

    from sluice.sqlalchemy import Database

    runs = []

    def take(db: Session, qty: str | None) -> None:
        runs.append(qty)
        if control and qty is None:
            raise ValueError("no quantity")
        try:
            int(qty)
        except TypeError as error:
            raise ValueError("no quantity") from error

    pg = _lab.Postgres(lab, "shop", _lab.ORDERS)
    lab.start(_lab.OUTSIDE)
    app = lab.app()
    tool = Database(app, sessionmaker(create_engine(pg.engine_url()))).reversible(
        undo=lambda db, result, qty: None, undo_leaves_trace=True, resources=["stock"]
    )(take)

    @app.workflow
    def order(tx) -> None:
        tool(tx, None)

    app.start()
    ended = _lab.in_background(lambda: order.start().result())
    until(lambda: ended, 25)
    assert runs, ended
    return bool(ended) and len(runs) == 1, "one run, and a failed order", f"{len(runs)} runs, and {ended or 'no end'}"


_lab.main(story)
