"""sluice.sqlalchemy, on the database that TestPythonSessionsAsTools starts."""

import asyncio
import contextlib
import os
import uuid
from dataclasses import dataclass, field
from decimal import Decimal

import pytest
from sqlalchemy import create_engine, event, text
from sqlalchemy.ext.asyncio import async_sessionmaker, create_async_engine
from sqlalchemy.orm import Session, sessionmaker

import sluice
from sluice.sqlalchemy import Database

URL = os.environ["ENGINE_URL"]
engine, observer = create_engine(URL), create_engine(URL)
app = sluice.App()
shop = Database(app, sessionmaker(engine))
UNDOABLE = {"undo_leaves_trace": False, "resources": ["notes"]}
runs = []


def sql(statement):
    with observer.begin() as connection:
        result = connection.exec_driver_sql(statement)
        return result.scalar() if result.returns_rows else None


def erase(db, result, how):
    db.execute(text("DELETE FROM notes WHERE id = :id"), {"id": result[0]})


def write(db, how: str) -> tuple[int, Decimal]:
    runs.append(how)
    id = db.scalar(text("INSERT INTO notes (how) VALUES (:how) RETURNING id"), {"how": how})
    if how == "commits and raises":
        db.commit()
        raise LookupError("no such currency")
    if how == "returns no JSON":
        return object()
    if how == "deadlocks once" and len(runs) == 1:
        db.execute(text("DO $$BEGIN RAISE deadlock_detected; END$$"))
    if how.startswith("connection"):
        connection = db.connection()
        if how == "connection starts again" and len(runs) < 3:
            connection.rollback()
            connection.exec_driver_sql("INSERT INTO notes DEFAULT VALUES")
        connection.commit()
    if how.isupper():
        db.execute(text(how))
    return id, Decimal("0.10")


note = shop.reversible(undo=erase, **UNDOABLE)(write)
elsewhere = Database(app, sessionmaker(engine), service="").reversible(undo=erase, name="elsewhere", **UNDOABLE)(write)
autocommitting = Database(app, sessionmaker(engine.execution_options(isolation_level="AUTOCOMMIT")))
unsafe = autocommitting.reversible(undo=erase, name="unsafe", **UNDOABLE)(write)
later = shop.irreversible(never_refuses=True, name="later", resources=["notes"])(write)


class Routing(Session):
    def get_bind(self, *_, **__):
        return observer


def tool_on(name, sessions):
    return Database(app, sessions).reversible(undo=erase, name=name, **UNDOABLE)(write)


routed = tool_on("routed", sessionmaker(engine, class_=Routing))
serializable = tool_on("serializable", sessionmaker(create_engine(URL, isolation_level="SERIALIZABLE")))


pooled = Database(app, sessionmaker(engine), pooled_by_session=True).reversible(undo=erase, name="pooled", **UNDOABLE)(
    write
)
single = create_engine(URL, pool_size=1, max_overflow=0)


@Database(app, sessionmaker(single)).reversible(undo=lambda db, result, statements, is_raw: None, **UNDOABLE)
def send(db, statements: list[str], is_raw: bool) -> None:
    write(db, "plain")
    raw = db.connection().connection.driver_connection
    for statement in statements:
        with contextlib.suppress(Exception):
            if not is_raw:
                db.execute(text(statement))
            elif statement in ("COMMIT", "ROLLBACK"):
                getattr(raw, statement.lower())()
            else:
                raw.execute(statement)


def note_the_undo(db, result, how):
    runs.append("undo")
    db.execute(text(INSERT))
    if runs.count("undo") == 1:
        db.execute(text("COMMIT"))


undone_badly = shop.reversible(undo=note_the_undo, name="undone_badly", **UNDOABLE)(write)


@Database(app, sessionmaker(engine, autobegin=False)).read(resources=["notes"])
def begins_itself(db) -> int:
    with db.begin():
        return db.scalar(text("SELECT 1"))


@shop.read(resources=["notes"])
def count(db, statement: str = "SELECT count(*) FROM notes") -> int:
    return db.scalar(text(statement))


@dataclass
class Receipt:
    total: float
    id: uuid.UUID = field(default_factory=uuid.uuid4)


@shop.reversible(undo=lambda db, result: runs.append(result), **UNDOABLE)
def bill(db) -> Receipt:
    return {"total": 5}


async def erase_awaited(db, result, fails):
    await db.execute(text("DELETE FROM notes WHERE id = :id"), {"id": result})


@Database(app, async_sessionmaker(create_async_engine(URL))).reversible(undo=erase_awaited, **UNDOABLE)
async def note_awaited(db, fails: bool) -> int:
    id = await db.scalar(text("INSERT INTO notes (how) VALUES ('awaited') RETURNING id"))
    await db.commit()
    await asyncio.sleep(0)
    return id // (not fails)


@pytest.fixture(scope="module", autouse=True)
def worker():
    sql("""CREATE TABLE notes (id serial PRIMARY KEY, how text, parent int REFERENCES notes INITIALLY DEFERRED);
        CREATE TABLE shelf (sku text PRIMARY KEY, qty int) PARTITION BY LIST (sku);
        CREATE TABLE all_shelves PARTITION OF shelf DEFAULT; INSERT INTO shelf VALUES ('a', 1); CREATE TABLE fees ();
        CREATE FUNCTION take() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN DELETE FROM all_shelves; RETURN NULL; END';
        CREATE CONSTRAINT TRIGGER take AFTER INSERT ON fees INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION take()""")
    with app:
        yield


@pytest.fixture(autouse=True)
def empty():
    runs.clear()
    sql("DELETE FROM notes")


def notes():
    return app.run(count).value


def test_a_call_stands_with_its_commit_and_is_undone_by_an_abort():
    assert app.run(lambda tx: note(tx, "plain")[1]).value == Decimal("0.10")
    with pytest.raises(ZeroDivisionError):
        app.run(lambda tx: [note(tx, "plain"), 1 / 0])
    assert notes() == 1


def test_an_undo_finds_a_call_whose_result_its_type_has_spelled_anew():
    with pytest.raises(ZeroDivisionError):
        app.run(lambda tx: [runs.append(bill(tx)), 1 / 0])
    notes()  # which waits for the undo
    assert runs == [Receipt(5.0, runs[0].id)] * 2


@pytest.mark.parametrize(
    ("how", "reason"),
    [
        ("commits and raises", "LookupError: no such currency"),
        ("connection commits", "call the session's"),
        ("connection starts again", "call the session's"),
        ("returns no JSON", "write"),
        ("SELECT 1 / 0", "division by zero"),
        ("UPDATE NOTES SET PARENT = -1", "foreign key"),
        ("UPDATE SHELF SET QTY = 0", "the table of a collection"),
        ("INSERT INTO FEES DEFAULT VALUES", "the table of a collection"),
    ],
)
def test_an_error_is_a_refusal_that_leaves_nothing(how, reason):
    with pytest.raises(sluice.RefusedError, match=reason):
        app.run(lambda tx: note(tx, how))
    assert (notes(), sql("SELECT qty FROM shelf")) == (0, 1)


INSERT = "INSERT INTO public.notes DEFAULT VALUES"


@pytest.mark.parametrize("is_raw", [False, True])
@pytest.mark.parametrize("drivers_mode", [None, False])
@pytest.mark.parametrize(
    "statements",
    [
        ["COMMIT"],
        ["COMMIT AND CHAIN", INSERT, "END"],
        ["ROLLBACK", INSERT, "COMMIT"],
        [f"ROLLBACK; {INSERT}"],
        ["ROLLBACK", "BEGIN", INSERT, "COMMIT"],
        ["ROLLBACK AND CHAIN", INSERT],
        ["ROLLBACK AND CHAIN", "INSERT INTO notes DEFAULT VALUES", "COMMIT"],
    ],
    ids=str,
)
def test_a_function_that_ends_its_transaction_is_refused_once_and_leaves_nothing(statements, drivers_mode, is_raw):
    with single.connect() as connection:
        connection.connection.driver_connection.read_only = drivers_mode
    with pytest.raises(sluice.RefusedError, match="has ended its transaction"):
        app.run(lambda tx: send(tx, statements, is_raw))
    assert (len(runs), notes()) == (1, 0)
    with single.connect() as connection:  # which is the function's, and must serve other code as before
        connection.exec_driver_sql("INSERT INTO notes DEFAULT VALUES")


def test_a_function_may_check_its_constraints_early():
    app.run(lambda tx: send(tx, ["SET CONSTRAINTS ALL IMMEDIATE"], False))
    assert notes() == 1


def test_an_undo_that_commits_is_made_once():
    with pytest.raises(ZeroDivisionError):
        app.run(lambda tx: [undone_badly(tx, "plain"), 1 / 0])
    assert (notes(), runs.count("undo")) == (2, 2)


def test_an_engine_that_leads_to_a_pooler_is_refused_before_any_effect(monkeypatch):
    monkeypatch.setattr("psycopg.ConnectionInfo.backend_pid", 1)
    with pytest.raises(sluice.RefusedError, match="pooled_by_session"):
        app.run(lambda tx: note(tx, "plain"))
    assert runs == []
    app.run(lambda tx: pooled(tx, "plain")[0])
    assert runs == ["plain"]


def test_only_a_write_of_this_services_collection_is_barred():
    app.run(lambda tx: [note(tx, "SELECT * FROM SHELF FOR SHARE"), elsewhere(tx, "UPDATE SHELF SET QTY = 1")] and None)
    assert notes() == 2


def test_a_serializable_read_of_a_collection_is_no_write():
    app.run(lambda tx: serializable(tx, "SELECT * FROM SHELF")[0])
    assert notes() == 1


def test_a_session_that_picks_another_connection_is_refused_before_any_effect():
    with pytest.raises(sluice.RefusedError) as refusal:
        app.run(lambda tx: routed(tx, "commits and raises"))
    assert notes() == 0
    assert "get_bind" in str(refusal.value)


def test_a_session_need_not_begin_by_itself():
    assert app.run(begins_itself).value == 1


def test_a_deadlock_has_the_call_run_again():
    app.run(lambda tx: note(tx, "deadlocks once")[0])
    assert (len(runs), notes()) == (2, 1)


@pytest.mark.parametrize("how", ["plain", "commits and raises"])
def test_a_lost_answer_to_the_commit_runs_nothing_twice(how):
    def lose_the_answer(connection):
        if runs and not lost:
            lost.append(connection.connection.commit())
            raise ConnectionResetError

    lost = []
    event.listen(engine, "commit", lose_the_answer)
    try:
        assert app.run(lambda tx: note(tx, how)[0]).value == sql("SELECT id FROM notes")
    except sluice.RefusedError:
        assert how != "plain"
    finally:
        event.remove(engine, "commit", lose_the_answer)
    assert (lost, runs, notes()) == ([None], [how], how == "plain")


def test_an_engine_with_autocommit_is_refused_before_any_effect():
    with pytest.raises(sluice.RefusedError, match="AUTOCOMMIT"):
        app.run(lambda tx: unsafe(tx, "plain"))
    assert runs == []


def test_an_irreversible_call_runs_after_the_commit():
    app.run(lambda tx: [later(tx, "plain"), runs.append("the workflow has ended")] and None)
    assert (notes(), runs) == (1, ["the workflow has ended", "plain"])


def test_a_read_cannot_write():
    with pytest.raises(sluice.CallError, match="read-only"):
        app.run(lambda tx: count(tx, "INSERT INTO notes DEFAULT VALUES RETURNING id"))
    with pytest.raises(sluice.CallError, match="has ended its transaction"):
        app.run(lambda tx: count(tx, f"ROLLBACK; {INSERT}"))
    assert notes() == 0


def test_an_async_session_is_committed_refused_and_undone():
    app.run(lambda tx: note_awaited(tx, False))
    with pytest.raises(sluice.RefusedError, match="ZeroDivisionError"):
        app.run(lambda tx: [note_awaited(tx, False), note_awaited(tx, True)])
    assert notes() == 1


def test_an_engine_may_run_a_query_whenever_it_begins():
    def choose_the_tenant(connection):
        connection.exec_driver_sql("SELECT count(*) FROM notes")
        connection.exec_driver_sql("SET LOCAL search_path = tenant, public")

    event.listen(engine, "begin", choose_the_tenant)
    try:
        app.run(lambda tx: note(tx, "plain"), give_up_after=10)
    finally:
        event.remove(engine, "begin", choose_the_tenant)
    assert notes() == 1
    with contextlib.ExitStack() as stack:
        pooled = [stack.enter_context(engine.connect()) for _ in range(engine.pool.checkedin())]
        assert {connection.scalar(text("SHOW search_path")) for connection in pooled} == {'"$user", public'}
