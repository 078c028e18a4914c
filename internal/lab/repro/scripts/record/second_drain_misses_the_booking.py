"""A workflow reads that an account is open, puts an order and books. Two other programs follow the guide: in a REPEATABLE READ
transaction each drains the promises, and then closes the account if that has no order. Both start just before the promise
commits, so their snapshots lack it. The first waits for the promise, and is refused. The second has only waited for the
first, meets no promise, finds no order, and closes the account (B14, D14k). A slow synchronous standby widens that moment.
--control: only one program drains."""

import signal

import _shop
import database_lab
import psycopg

import sluice

SCHEMA = """CREATE TABLE accounts (id text PRIMARY KEY, open boolean); INSERT INTO accounts VALUES ('ann', true);
CREATE TABLE orders (id text PRIMARY KEY, account text);"""
CONFIG = """
[records]
accounts = { service = "a", table = "accounts", key_columns = ["id"], columns = ["open"] }
orders = { service = "a", table = "orders", key_columns = ["id"], columns = ["account"], own_keys = true }
""" + _shop.record_tools("accounts", "orders")
CLOSE = """BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT sluice_guard.drain_promises();
UPDATE accounts SET open = false WHERE NOT EXISTS (SELECT FROM orders WHERE account = accounts.id); COMMIT"""
PROMISING = (
    "SELECT 1 FROM pg_locks WHERE locktype = 'advisory' AND classid = hashtext('sluice_guard')::oid AND objid = 0"
)


def story(lab, control):
    lab.stubs()
    db = database_lab.Postgres(lab, "a", SCHEMA, "sync")
    lab.write_config(_shop.SERVICES + CONFIG)
    sound, said = lab.prepare_tables()
    assert sound, said
    lab.cluster()

    def ship(tx):
        assert tx.call("get_accounts", {"key": "ann"})["open"]
        tx.call("put_orders", {"key": "o1", "value": {"account": "ann"}})
        tx.call("book", {"key": "o1"})

    def close(session):
        while True:
            try:
                return session.execute(CLOSE)
            except psycopg.errors.SerializationFailure:
                session.execute("ROLLBACK")

    watcher, *sessions = [db.connect() for _ in range(2 if control else 3)]
    for session in sessions:
        session.execute("SELECT sluice_guard.drain_promises()")  # which compiles it
    client = sluice.Client(lab.addr("g1"))
    client.run(lambda tx: tx.call("put_accounts", {"key": "bob", "value": {"open": False}}), id="first")
    lab.signal(signal.SIGSTOP, db.standby)
    run = database_lab.Later(lambda: client.run(ship, id="ship"))
    assert database_lab.until(lambda: watcher.execute(PROMISING).fetchone(), 30, 0.02), run.error
    closers = [database_lab.Later(close, session) for session in sessions]
    assert database_lab.until(lambda: len(watcher.execute(PROMISING).fetchall()) > len(closers), 10, 0.02)
    lab.stub("/set", slow={"pay": 0.5})
    lab.signal(signal.SIGCONT, db.standby)
    assert run.get(30) and all(closer.get(30) for closer in closers), run.error
    state = db.sql("SELECT open, (SELECT count(*) FROM orders) FROM accounts WHERE id = 'ann'")
    return state == [(True, 1)], "an open account with one order", f"(open, orders) = {state}"


database_lab.main(story)
