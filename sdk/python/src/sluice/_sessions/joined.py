"""Has a session's transactions, which are savepoints in the call's one transaction, act as a plain session's do.

    a plain session's commit              here
    checks deferred constraints           they are made immediate, and deferred again when the next transaction begins
    ends local settings                   they are set back when the next transaction begins
    rolls back after a caught error       the same, unless that would lose a write
    calls the after_commit listeners      they are called after the call's own commit
    ends a snapshot or a temporary table  it cannot, so the next transaction is `Unfit`

At REPEATABLE READ a LOCK TABLE must precede the snapshot, which the call's key has taken. So the call begins again.
"""

import re
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from typing import Any, NoReturn
from weakref import WeakKeyDictionary

from sqlalchemy import Connection, NestedTransaction, event, exc, inspect, text
from sqlalchemy.engine import ExceptionContext
from sqlalchemy.orm import ORMExecuteState, Session, SessionTransaction

from .._errors import Retry
from .._worker.host import log
from .drivers import state_of
from .errors import Unfit, is_deliberate, reason_of
from .events import intercept_next
from .fence import Fence
from .settings import SessionSettings

# A name that stands for both kinds of constraint in one schema cannot be given its two modes back.
_DEFERRABLE = text(
    """SELECT format('%I.%I', nspname, conname), bool_or(condeferred)
    FROM pg_catalog.pg_constraint JOIN pg_catalog.pg_namespace n ON n.oid = connamespace
    WHERE condeferrable AND has_schema_privilege(n.oid, 'USAGE') AND NOT pg_is_other_temp_schema(n.oid)
    GROUP BY 1 HAVING NOT bool_and(condeferred)"""
)
_HAS_TEMPORARY = text(
    """SELECT pg_my_temp_schema() <> 0 AND EXISTS (SELECT FROM pg_catalog.pg_locks JOIN pg_catalog.pg_class c
    ON c.oid = relation WHERE pid = pg_backend_pid() AND relnamespace = pg_my_temp_schema())"""
)
# Nobody else can have waited for a table that this transaction has made.
_LOCKS = text(
    """SELECT format('LOCK TABLE ONLY %I.%I IN %s MODE', nspname, relname,
        regexp_replace(left(mode, -4), '(.)([A-Z])', '\\1 \\2', 'g'))
    FROM pg_catalog.pg_locks JOIN pg_catalog.pg_class c ON c.oid = relation
    JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace
    WHERE pid = pg_backend_pid() AND mode <> 'SIReadLock' AND relkind IN ('r', 'p') AND relpersistence <> 't'
    AND c.oid >= 16384 AND age(c.xmin) > 0"""
)
_LOCK = re.compile(r"(?:^|;|\*/)\s*LOCK\b", re.IGNORECASE | re.MULTILINE)
_QUERY = re.compile(r"\s*(SELECT|INSERT|UPDATE|DELETE|WITH)\b", re.IGNORECASE)
_WRITES_NOTHING = re.compile(r"\s*(SELECT|SET|SHOW|LOCK|SAVEPOINT|RELEASE|ROLLBACK)\b[^;]*;?\s*", re.IGNORECASE)
_ABORTED, _NOT_FIRST, _READ_ONLY = "25P02", "25001", "25006"
_AFTER_THE_COMMIT = ("after_commit", "after_transaction_end")
_ONE_TRANSACTION = "call flush in place of its earlier commit, and begin_nested for what it may roll back"
_OWN_LEVEL = "it sets the mode of its own transaction: give the Database an engine with that isolation_level"

_joined: WeakKeyDictionary[Connection, "JoinedSession"] = WeakKeyDictionary()


class LocksFirst(Exception):
    """The call must begin again, with these statements before its snapshot."""

    def __init__(self, statements: set[str]):
        super().__init__("the call begins again, to take its locks before its snapshot")
        self.statements = statements


def note_error(context: ExceptionContext) -> None:
    """Listens to an engine's `handle_error`, since a function may catch what its statements raise."""
    if context.connection is not None and (joined := _joined.get(context.connection)):
        joined.note_error(context.sqlalchemy_exception or context.original_exception)


class JoinedSession:
    """One run of a function. Once that has met what would not work as on a plain session, all its statements raise."""

    def __init__(self, session: Session, fence: Fence, *, writes: bool):
        self._session, self._connection, self._isolation = session, fence.connection, fence.isolation
        self._writes = writes
        self._settings = SessionSettings(fence.connection, fence.settings)
        self._options = dict(fence.connection.get_execution_options())
        self._postponed: list[Callable[[], object]] = []  # calls of the session's listeners
        self._stop: Exception | None = None
        self._is_own_sql = self._is_refresh = self._has_begun = self._has_committed = False
        self._flushed: set[object] = set()  # the states of objects whose rows this call has written, and so has locked
        self._has_queried = False  # so a plain session would have its snapshot too
        self._locks_before: set[str] | None = None
        # These are of the session's latest transaction.
        self._savepoint: NestedTransaction | None = None
        self._only_refreshes: str | None = None  # the reason why it may do nothing else
        self._error: BaseException | None = None
        self._has_written = False

    def run(self, function: Callable[[], Any], then: Callable[[Any], Any]) -> Any:
        """Commits the session after `function`. `then` is given its value, whose objects can still be loaded."""
        try:
            with self._listening():
                try:
                    value = function()
                    self._commit_last()
                    value = then(value)
                finally:
                    with suppress(exc.DBAPIError):  # the fence finds out what has become of the transaction
                        self._roll_back_the_rest()
        except Exception as error:
            if self._error and (state_of(error) == _ABORTED or isinstance(error, exc.PendingRollbackError)):
                self._stop = self._stop or self._for_caught_error()
            if self._stop is None or self._stop is error:
                raise
        if self._stop:
            raise self._stop
        return value

    def call_listeners(self) -> None:
        """Follows the real commit, which no listener's error can take back."""
        try:
            with self._session:
                for listeners in self._postponed:
                    listeners()
        except Exception:
            log.exception("a listener of the session has raised, after the call's commit")

    def note_error(self, error: BaseException) -> None:
        state = state_of(error)
        if state != _ABORTED:
            self._error = error
        if state == _NOT_FIRST:
            self._stop = self._stop or Unfit(f"{_OWN_LEVEL}. {reason_of(error)}")
        if state == _READ_ONLY and not self._writes:
            self._stop = self._stop or Unfit(f"a read's session is read-only. {reason_of(error)}")

    def _commit_last(self) -> None:
        session = self._session
        if not session.is_active:  # a flush has failed, and the function has caught that
            self._require_nothing_lost()
        elif not (self._postponed and self._is_clean()):
            expires, session.expire_on_commit = session.expire_on_commit, False
            try:
                session.commit()
            finally:
                session.expire_on_commit = expires

    def _is_clean(self) -> bool:
        return not (self._session.new or self._session.dirty or self._session.deleted)

    def _roll_back_the_rest(self) -> None:
        """A session that has only been read since its commit is left as it is, for the listeners that wait."""
        if self._stop or not self._postponed:
            self._session.close()
        while savepoint := self._connection.get_nested_transaction():
            savepoint.rollback()
        self._restore_options()

    def _halt(self, error: Exception) -> NoReturn:
        self._stop = self._stop or error
        raise self._stop

    @contextmanager
    def _own_sql(self) -> Iterator[None]:
        was, self._is_own_sql = self._is_own_sql, True
        options = self._connection.get_execution_options()
        streaming = {name: options[name] for name in ("stream_results", "yield_per") if options.get(name)}
        self._connection.execution_options(**dict.fromkeys(streaming))
        try:
            yield
        finally:
            self._connection.execution_options(**streaming)
            self._is_own_sql = was

    @contextmanager
    def _listening(self) -> Iterator[None]:
        def refuse() -> None:
            self._halt(Unfit("its connection cannot commit or roll back: call the session's commit or rollback"))

        connection, session = self._connection, self._session
        listeners: list[tuple[object, str, Callable[..., None]]] = [
            (connection, "savepoint", self._before_savepoint),
            (connection, "release_savepoint", self._before_release),
            (connection, "before_cursor_execute", self._before_statement),
            (connection, "after_cursor_execute", self._after_statement),
            (connection, "set_connection_execution_options", self._before_options),
            (session, "after_begin", self._after_begin),
            (session, "before_commit", self._before_commit),
            (session, "after_flush", self._after_flush),
            (session, "after_rollback", self._after_rollback),
            (session, "do_orm_execute", self._before_query),
        ]
        for listener in listeners:
            event.listen(*listener)
        vars(connection).update(commit=refuse, rollback=refuse)
        _joined[connection] = self
        try:
            yield
        finally:
            del _joined[connection], connection.commit, connection.rollback
            for listener in listeners:
                event.remove(*listener)

    def _before_savepoint(self, connection: Connection, _: str | None) -> None:
        while (last := connection.get_nested_transaction()) and not last.is_active:  # its commit has failed
            last.rollback()
        if last:
            return
        self._savepoint = self._only_refreshes = self._error = None
        self._has_written = False
        if self._has_begun:
            with self._own_sql():
                self._settings.begin_anew()
                self._only_refreshes = self._why_not_anew()
                if self._has_committed:
                    self._defer_constraints()
        self._has_begun = True
        connection.dispatch.begin(connection)

    def _why_not_anew(self) -> str | None:
        if self._postponed:
            return f"its session has after_commit listeners, which cannot run before the call ends: {_ONE_TRANSACTION}"
        if self._isolation != "read committed":
            return f"at {self._isolation} it would get no new snapshot: use read committed, or {_ONE_TRANSACTION}"
        if self._has_committed and self._connection.scalar(_HAS_TEMPORARY):
            return f"its commit could not end the rows of its temporary table: {_ONE_TRANSACTION}"
        return None

    def _defer_constraints(self) -> None:
        immediate = self._connection.execute(_DEFERRABLE).all()
        for name, is_also_deferred in immediate:
            if is_also_deferred:
                self._only_refreshes = f"two constraints are named {name}: rename one, or {_ONE_TRANSACTION}"
        self._send("SET CONSTRAINTS ALL DEFERRED")
        if immediate:
            self._send(f"SET CONSTRAINTS {', '.join(name for name, _ in immediate)} IMMEDIATE")

    def _send(self, statement: str) -> None:
        self._connection.exec_driver_sql(statement, execution_options={"no_parameters": True})

    def _after_begin(self, _: Session, transaction: SessionTransaction, chosen: Connection) -> None:
        if chosen is not self._connection:  # what it committed there would outlast a refusal
            chosen.invalidate()  # or a function that catches the error could go on with it
            self._halt(Unfit("its session's get_bind has picked another connection: give the Database a plain session"))
        if transaction.parent is None:
            self._savepoint = chosen.get_nested_transaction()

    def _before_release(self, connection: Connection, name: str, _: None) -> None:
        if connection.get_nested_transaction() is not self._savepoint:
            return
        with self._own_sql():
            try:
                self._send("SET CONSTRAINTS ALL IMMEDIATE")
                self._settings.commit()
            except exc.DBAPIError as error:
                self._flushed.clear()
                if not connection.invalidated:
                    self._send(f"ROLLBACK TO SAVEPOINT {name}")
                if state_of(error) != _ABORTED:
                    raise
                self._require_nothing_lost()
        self._has_committed = True
        self._restore_options()
        self._postpone_listeners()

    def _before_commit(self, session: Session) -> None:
        has_savepoint = self._savepoint and self._savepoint.is_active
        if not has_savepoint and not session.in_nested_transaction() and self._is_clean():  # so none will be released
            self._postpone_listeners()

    def _postpone_listeners(self) -> None:
        if self._writes and self._session.dispatch.after_commit:
            for each in _AFTER_THE_COMMIT:
                intercept_next(self._session, each, self._postponed.append)

    def _require_nothing_lost(self) -> None:
        """A plain session says nothing when it commits after a caught error, though the server has rolled back."""
        if self._has_written or (self._error and not is_deliberate(self._error)):
            self._halt(self._for_caught_error())

    def _for_caught_error(self) -> Exception:
        reason = reason_of(self._error) if self._error else "an error of its driver"
        if self._error and not is_deliberate(self._error):
            return Retry(reason, after=0.1)
        return Unfit(f"its writes were rolled back, since it caught {reason}. Catch that around begin_nested")

    def _before_options(self, _: Connection, options: dict[str, Any]) -> None:
        if options.get("isolation_level", "").replace("_", " ").lower() == self._isolation:
            del options["isolation_level"]
        if options.keys() & {"isolation_level", "postgresql_readonly", "postgresql_deferrable"}:
            self._halt(Unfit(_OWN_LEVEL))

    def _restore_options(self) -> None:
        """A plain session takes another connection for each transaction."""
        now = self._connection.get_execution_options()
        changed = {name: self._options.get(name) for name in now if now[name] is not self._options.get(name)}
        self._connection.execution_options(**changed)

    def _after_flush(self, session: Session, _: object) -> None:
        changed = [each for each in session.dirty if session.is_modified(each, include_collections=False)]
        self._flushed.update(inspect(each) for each in (*session.new, *changed))

    def _after_rollback(self, _: Session) -> None:
        self._flushed.clear()

    def _before_query(self, query: ORMExecuteState) -> None:
        self._is_refresh = query.is_column_load and query.load_options._refresh_state in self._flushed

    def _before_statement(self, _: Connection, __: object, statement: str, parameters: Any, *___: object) -> None:
        if self._is_own_sql or statement.startswith(
            ("SAVEPOINT sa_", "RELEASE SAVEPOINT sa_", "ROLLBACK TO SAVEPOINT sa_")
        ):
            return
        if self._stop:
            raise self._stop
        if self._only_refreshes and self._savepoint and not self._is_refresh:
            self._halt(Unfit(f"it begins a second transaction, but {self._only_refreshes}"))
        with self._own_sql():
            self._settings.note(statement, parameters)
            is_late_lock = self._isolation != "read committed" and not self._has_queried and _LOCK.search(statement)
            self._locks_before = set(self._connection.scalars(_LOCKS)) if is_late_lock else None

    def _after_statement(self, _: Connection, __: object, statement: str, *___: object) -> None:
        if self._is_own_sql:
            return
        self._has_queried = self._has_queried or _QUERY.match(statement) is not None
        self._has_written = self._has_written or not _WRITES_NOTHING.fullmatch(statement)
        if self._savepoint:
            self._is_refresh = False
        if self._locks_before is not None:
            with self._own_sql():
                taken, self._locks_before = set(self._connection.scalars(_LOCKS)) - self._locks_before, None
            if taken:
                self._halt(LocksFirst(taken))
