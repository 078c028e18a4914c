"""Functions with a session beside rivals, standbys and faults, on the database of TestPythonSessionsUnderFaults."""

import contextlib
import os
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import psycopg
import pytest
from conftest import until
from sqlalchemy import create_engine, event, exc, make_url, text
from sqlalchemy.ext.asyncio import async_sessionmaker, create_async_engine
from sqlalchemy.orm import sessionmaker

import sluice
from sluice._sessions import calls, drivers
from sluice._sessions.standbys import Sender, why_unawaited
from sluice.sqlalchemy import Database

URL = os.environ["ENGINE_URL"]
CONNINFO = make_url(URL).set(drivername="postgresql").render_as_string(hide_password=False)
UNDOABLE = {"undo": lambda db, result, how: None, "undo_leaves_trace": True, "resources": ["seats"]}
engine, app = create_engine(URL), sluice.App()
shop = Database(app, sessionmaker(engine))
runs, scripts = [], {}


def sql(statement):
    with psycopg.connect(CONNINFO, autocommit=True, options="-c synchronous_commit=local") as connection:
        cursor = connection.execute(statement)
        return [row[0] for row in cursor] if cursor.description else None


def sell(db, buyer="ann"):
    db.execute(text("INSERT INTO seats VALUES (:buyer)"), {"buyer": buyer})
    return "sold"


def follow(db, how: str) -> str:
    runs.append(how)
    return scripts[how](db)


def tool_on(name, sessions, **options):
    return Database(app, sessions, **options).reversible(name=name, **UNDOABLE)(follow)


change = shop.reversible(name="change", **UNDOABLE)(follow)
read = shop.read(name="read", resources=["seats"])(follow)
owed = shop.irreversible(name="owed", never_refuses=True, resources=["seats"])(follow)
careless = tool_on("careless", sessionmaker(engine), accept_lost_commits=True)
repeatable = tool_on("repeatable", sessionmaker(create_engine(URL, isolation_level="REPEATABLE READ")))
serializable = tool_on("serializable", sessionmaker(create_engine(URL, isolation_level="SERIALIZABLE")))


def cancel(db, result, how):
    db.execute(text("DELETE FROM seats"))


cancellable = shop.reversible(name="cancellable", **UNDOABLE | {"undo": cancel})(follow)


async def leave(db, result, how):
    pass


@Database(app, async_sessionmaker(create_async_engine(URL))).reversible(**UNDOABLE | {"undo": leave})
async def awaited(db, how: str) -> str:
    return await db.run_sync(follow, how)


@pytest.fixture(scope="module", autouse=True)
def worker():
    sql("CREATE TABLE seats (buyer text PRIMARY KEY); CREATE ROLE tenant; GRANT ALL ON seats TO tenant")
    with app:
        yield


@pytest.fixture(autouse=True)
def empty():
    sql("DELETE FROM seats")
    runs.clear()


def call(tool, script):
    scripts["it"] = script
    return app.run(lambda tx: tool(tx, "it")).value


def buyers():
    scripts["buyers"] = lambda db: " ".join(db.scalars(text("SELECT buyer FROM seats ORDER BY 1")))
    return app.run(lambda tx: read(tx, "buyers")).value.split()  # which waits for what is owed


@contextlib.contextmanager
def in_background(tool, script):
    with ThreadPoolExecutor() as pool:
        yield pool.submit(call, tool, script)


def await_standbys(names):
    """A commit waits only once the checkpointer has read the setting, and has told the others."""

    def a_commit_waits():
        with psycopg.connect(CONNINFO, autocommit=True) as probe, ThreadPoolExecutor() as pool:
            commit = pool.submit(probe.execute, "COMMENT ON TABLE seats IS 'x'")
            until(lambda: commit.done() or probe.info.backend_pid in waiters())
            return sql(f"SELECT pg_cancel_backend(pid) {WAITING} AND pid = {probe.info.backend_pid}") == [True]

    sql(f"ALTER SYSTEM SET synchronous_standby_names = '{names}'")
    sql("SELECT pg_reload_conf()")
    until(lambda: a_commit_waits() if names else not waiters())


WAITING = "FROM pg_stat_activity WHERE wait_event = 'SyncRep'"


def waiters():
    return sql(f"SELECT pid {WAITING}")


@pytest.mark.parametrize("tool", [change, awaited])
@pytest.mark.parametrize("setting", ["client_min_messages = error", "synchronous_commit = local"])
def test_a_commit_whose_wait_for_the_standby_is_cancelled_is_not_done(tool, setting):
    def quietly(db):
        db.execute(text(f"SET LOCAL {setting}"))
        return sell(db)

    call(tool, lambda db: "the table of keys is there")
    await_standbys("absent")
    with in_background(tool, quietly) as sold:
        try:
            until(lambda: sold.done() or waiters())
            first = sql(f"SELECT backend_xid::text {WAITING}")
            sql(f"SELECT pg_cancel_backend(pid) {WAITING}")
            until(lambda: sold.done() or sql(f"SELECT backend_xid::text {WAITING}") not in (first, []))
            assert not sold.done()
        finally:
            await_standbys("")
    assert (sold.result(), len(runs), buyers()) == ("sold", 2, ["ann"])


@contextlib.contextmanager
def asynchronous_standby():
    """A client that streams the log, and says that it has replayed some."""
    with psycopg.connect(CONNINFO, replication="true", autocommit=True, options="-c wal_sender_timeout=0") as standby:
        [position] = sql("SELECT pg_current_wal_flush_lsn()::text")
        standby.pgconn.send_query(f"START_REPLICATION {position}".encode())
        standby.pgconn.flush()
        standby.pgconn.get_result()
        standby.pgconn.put_copy_data(b"r" + (1).to_bytes(8) * 4 + b"\0")
        standby.pgconn.flush()
        until(lambda: sql("SELECT pid FROM pg_stat_replication WHERE replay_lsn IS NOT NULL"))
        yield
        standby.close()
    until(lambda: not sql("SELECT pid FROM pg_stat_replication"))


def test_a_change_waits_while_a_standby_could_lack_it(monkeypatch):
    reasons, ask = [], calls.unawaited_standby
    monkeypatch.setattr(calls, "unawaited_standby", lambda connection: reasons.append(why := ask(connection)) or why)
    with contextlib.ExitStack() as outer, asynchronous_standby():
        assert call(careless, lambda db: sell(db, "bob")) == "sold"
        sold = outer.enter_context(in_background(change, sell))
        until(lambda: sold.done() or len(reasons) > 1)
        assert len(runs) == 1
        assert "synchronous_standby_names is empty" in reasons[0]
    assert (sold.result(), buyers()) == ("sold", ["ann", "bob"])


@pytest.mark.parametrize(
    ("names", "mode", "clients", "why"),
    [
        ("", "on", "", None),
        ("", "on", "backup", None),
        ("", "on", "a", "is empty"),
        ("A", "off", "a backup", None),
        ("a", "on", "a b", "leaves out 'b'"),
        ("a, b", "on", "a b", "only 1 of 2"),
        ("FIRST 2 (a, b)", "remote_apply", "a b", None),
        ('any 2 ("a", b, c)', "on", "a b", "only 2 of 3"),
        ("*", "on", "a backup", "only 1 of 2"),
        ("a", "on", "a a", "only 1 of 2"),
        ("a", "remote_write", "a", "remote_write"),
    ],
)
def test_the_primary_must_wait_for_each_standby(names, mode, clients, why):
    found = why_unawaited(names, mode, [Sender(name, name != "backup") for name in clients.split()])
    assert why in found if why else found is None


@pytest.mark.parametrize("tool", [repeatable, serializable])
def test_a_tables_lock_precedes_the_snapshot(tool):
    def sell_the_last(db):
        db.execute(text("LOCK TABLE seats IN EXCLUSIVE MODE"))
        return "sold out" if db.scalar(text("SELECT count(*) FROM seats")) else sell(db)

    with psycopg.connect(CONNINFO) as rival:
        rival.execute("INSERT INTO seats VALUES ('bob')")
        with in_background(tool, sell_the_last) as sold:
            until(lambda: sql("SELECT pid FROM pg_locks WHERE NOT granted"))
            rival.commit()
    assert (sold.result(), buyers()) == ("sold out", ["bob"])


def raises(error):
    def script(db):
        raise error

    return script


def fails_with(state):
    """It is the function that raises, since an error of the server's own RAISE is deliberate."""
    return raises(exc.DBAPIError("SELECT", None, psycopg.errors.lookup(state)()))


def loses_its_connection(db):
    sql(f"SELECT pg_terminate_backend({db.scalar(text('SELECT pg_backend_pid()'))}, 60000)")
    db.execute(text("SELECT 1"))


def hides(script, *, returns):
    def hiding(db):
        try:
            script(db)
        except exc.DBAPIError:
            if not returns:
                raise LookupError("no such embargo") from None
        return "no embargo"

    return hiding


FAULTS = {
    "idle too long": fails_with("25P03"),
    "outdated plan": fails_with("0A000"),
    "missing table": lambda db: db.execute(text("TABLE embargoes")),
    "missing grant": lambda db: db.execute(text("SET LOCAL ROLE tenant; TABLE pg_authid")),
    "lost connection": loses_its_connection,
    "lost connection, renamed": hides(loses_its_connection, returns=False),
    "lost connection, swallowed": hides(loses_its_connection, returns=True),
    "missing table, swallowed": hides(lambda db: db.execute(text("TABLE embargoes")), returns=True),
    "another service": raises(ConnectionRefusedError()),
}


@pytest.mark.parametrize("tool", [read, change, awaited])
@pytest.mark.parametrize("fault", FAULTS)
def test_a_fault_is_no_refusal(tool, fault):
    assert call(tool, lambda db: FAULTS[fault](db) if len(runs) == 1 else "the answer") == "the answer"


def test_a_bug_is_no_refusal():
    with pytest.raises(sluice.CallError, match="AttributeError"):
        call(read, lambda db: db.qeury)
    runs.clear()
    assert call(change, lambda db: db.qeury if len(runs) == 1 else sell(db)) == "sold"


@pytest.mark.parametrize("tool", [read, change])
@pytest.mark.parametrize(
    "script",
    [
        raises(PermissionError("not yours")),
        lambda db: db.execute(text("TABLE seats")).one(),
        lambda db: db.execute(text("DO $$BEGIN RAISE 'no' USING ERRCODE = 'AB123'; END$$")),
    ],
)
def test_a_deliberate_no_is_a_refusal(tool, script):
    with pytest.raises(sluice.RefusedError):
        call(tool, script)
    assert len(runs) == 1


def test_an_owed_call_commits_with_a_result_that_is_too_large_to_send():
    call(lambda tx, how: owed(tx, how) and None, lambda db: sell(db) * 100_000)
    assert buyers() == ["ann"]


def test_an_owed_call_may_take_a_role():
    call(lambda tx, how: owed(tx, how) and None, lambda db: db.execute(text("SET ROLE tenant")) and sell(db))
    assert buyers() == ["ann"]
    assert call(change, lambda db: db.scalar(text("SELECT current_user"))) != "tenant"


def test_a_caught_error_is_refused_only_if_it_has_cost_a_write():
    def sell_to(*names):
        def script(db):
            with contextlib.suppress(exc.IntegrityError):
                return [sell(db, name) for name in names][-1]
            return "taken"

        return script

    assert [call(change, sell_to("ann")), call(change, sell_to("ann"))] == ["sold", "taken"]
    with pytest.raises(sluice.RefusedError, match="begin_nested"):
        call(change, sell_to("bob", "ann"))
    assert buyers() == ["ann"]


def test_pg8000_is_not_taken_for_a_pooler():
    driver = SimpleNamespace(_backend_key_data=bytes.fromhex("00003039 deadbeef"))  # as the server sends it
    assert drivers.announced_pid(SimpleNamespace(connection=SimpleNamespace(driver_connection=driver))) == 12345


def test_a_call_that_the_last_release_has_stored_is_undone():
    def sell_and_abort(tx):
        cancellable(tx, "it")
        sql("DELETE FROM sluice_functions.calls")
        sql("""INSERT INTO sluice_functions.calls VALUES ('its key', '{"result": "\\"sold\\""}', 'infinity')""")
        raise LookupError

    scripts["it"] = sell
    with pytest.raises(LookupError):
        app.run(sell_and_abort)
    until(lambda: sql("TABLE seats") == [])


@pytest.mark.parametrize("tool", [change, awaited])
def test_a_listener_hears_only_of_a_commit_that_others_can_see(tool):
    def sell_and_tell(db):
        event.listen(db, "after_commit", lambda _: heard.append(sql("TABLE seats")) or 1 / 0)
        sell(db)
        db.commit()
        if len(runs) == 1:
            raise ValueError("it has changed its mind")
        return "sold"

    heard = []
    with pytest.raises(sluice.RefusedError):
        call(tool, sell_and_tell)
    assert (call(tool, sell_and_tell), heard) == ("sold", [["ann"]])


@pytest.mark.parametrize(
    "choose",
    [
        lambda db: db.connection(execution_options={"isolation_level": "SERIALIZABLE"}),
        lambda db: db.execute(text("SET TRANSACTION ISOLATION LEVEL SERIALIZABLE")),
    ],
)
def test_an_isolation_level_is_the_engines_to_choose(choose):
    with pytest.raises(sluice.RefusedError, match="an engine with that isolation_level"):
        call(change, lambda db: choose(db) and sell(db))
    assert call(serializable, lambda db: choose(db) and sell(db)) == "sold"
