"""The server ends a read function's session for idle_in_transaction_session_timeout (25P03). sluice.sqlalchemy passes that on as the read's "no".

Control: the same session is lost at the same moment by pg_terminate_backend (57P01), and the read runs again.
"""

import time

import _lab

SCHEMA = """CREATE TABLE customers (name text PRIMARY KEY); INSERT INTO customers VALUES ('ann');
    CREATE TABLE embargoes (customer text PRIMARY KEY, reason text); INSERT INTO embargoes VALUES ('ann', 'sanctions');"""


def story(lab, control):
    from sqlalchemy import create_engine, text
    from sqlalchemy.orm import sessionmaker

    import sluice
    from sluice.sqlalchemy import Database

    pg = _lab.Postgres(lab, "shop", SCHEMA)
    if not control:
        pg.sql("ALTER DATABASE postgres SET idle_in_transaction_session_timeout = '1s'")
    lab.start(_lab.OUTSIDE)
    app, runs, heard = lab.app(), [], []

    @Database(app, sessionmaker(create_engine(pg.engine_url()))).read(resources=["customer/{name}"])
    def embargo_of(db, name: str) -> str:
        pid = db.execute(text("SELECT pg_backend_pid() FROM customers WHERE name = :name"), {"name": name}).scalar_one()
        runs.append(pid)
        if len(runs) == 1:  # the worker stalls once
            if control:
                pg.sql(f"SELECT pg_terminate_backend({pid})")
            time.sleep(1.5)
        return db.execute(text("SELECT reason FROM embargoes WHERE customer = :name"), {"name": name}).scalar_one()

    @app.workflow
    def ship(tx) -> str:
        try:
            return "barred by " + embargo_of(tx, "ann")
        except sluice.RefusedError as error:  # docs/conditions.md: have a read refuse for "there is none"
            heard.append(error.reason.splitlines()[0])
        tx.call("book", {"order": "o1"})
        return "shipped"

    app.start()
    result = ship.start().result()
    booked = lab.stubs.orders("/book")
    return (
        not booked,
        "the read runs again, and finds the embargo",
        f"the read ran {len(runs)} times, and was refused with {heard}; the workflow is {result}; bookings: {booked}",
    )


_lab.main(story)
