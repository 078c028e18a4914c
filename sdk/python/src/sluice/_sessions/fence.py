"""Has the server keep a function with a session inside its one transaction, whatever SQL the function sends.

A COMMIT fails, since it must first fill a held cursor whose query raises. And once the transaction has ended, the
session is read-only and finds no table. Otherwise:

    the function sends ROLLBACK, which drops its key     it inserts a row and commits      the call is run again
"""

from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from typing import Any

from sqlalchemy import Connection, exc, text

from .._errors import Retry
from . import settings
from .drivers import announced_pid, state_of
from .errors import Unfit
from .events import intercept_next

LEFT = "it has ended its transaction, with SQL or through the driver: call the session's commit or rollback"

_MODES = text(
    "SELECT pg_backend_pid(), current_setting('transaction_isolation'), current_setting('transaction_read_only')"
)
_SHUT = {"default_transaction_read_only": "on", "search_path": ""}
_GUARD = "DECLARE sluice_call CURSOR WITH HOLD FOR SELECT current_setting('a function with a session may not COMMIT')"
_NO_TRANSACTION, _NO_SAVEPOINT = "25P01", "3B001"


def begin_quietly(connection: Connection) -> None:
    """Begins a transaction of Sluice's own. The engine's listeners, which may take a role, are for the function's."""
    if connection.dispatch.begin:
        intercept_next(connection, "begin", lambda _: None)
    connection.begin()


class Fence:
    """A connection that can write only between `begin` and the end of that transaction."""

    def __init__(self, connection: Connection, values: settings.Values, isolation: str, *, is_read_only: bool):
        self.connection, self.settings, self.isolation = connection, values, isolation
        self._is_read_only = is_read_only

    def begin(self, *, writes: bool, locks: Iterable[str] = ()) -> None:
        """`locks` are statements that precede the transaction's snapshot."""
        begin_quietly(self.connection)
        mode = "READ WRITE" if writes and not self._is_read_only else "READ ONLY"
        for statement in f"SET TRANSACTION {mode}", *locks:
            self.connection.exec_driver_sql(statement, execution_options={"no_parameters": True})
        settings.restore(self.connection, {name: self.settings[name] for name in _SHUT})

    def admit(self) -> None:
        """Precedes the function."""
        self.connection.exec_driver_sql(_GUARD)
        self.connection.exec_driver_sql("SAVEPOINT sluice_call")

    def dismiss(self) -> None:
        """Follows the function, and lets the transaction commit. Raises if that is not the one that admitted it."""
        self.connection.exec_driver_sql("CLOSE sluice_call")
        settings.restore(self.connection, self.settings)

    def take_back(self) -> bool:
        """Undoes the function's work. Reports whether the transaction that admitted it goes on, or has ended."""
        try:
            self.connection.exec_driver_sql("ROLLBACK TO sluice_call")
        except (exc.DBAPIError, exc.PendingRollbackError) as error:  # or the session has missed its own savepoint
            if self.connection.invalidated:
                raise Retry("its connection was lost", after=0.1) from error
            if isinstance(error, exc.DBAPIError) and state_of(error) not in (_NO_TRANSACTION, _NO_SAVEPOINT):
                raise
            self.connection.rollback()
            return False
        self.connection.exec_driver_sql("CLOSE ALL")  # `dismiss` may have closed ours
        return True


@contextmanager
def fenced(connection: Connection, *, pooled_by_session: bool) -> Iterator[Fence]:
    """Gives the connection its settings back afterwards, or else closes it."""
    raw: Any = connection.connection.dbapi_connection
    dialect: Any = connection.dialect
    if raw.autocommit:
        raise Unfit("its engine has the isolation level AUTOCOMMIT: give the Database one without")
    begin_quietly(connection)
    pid, isolation, read_only = connection.execute(_MODES).one()
    if not pooled_by_session and pid != announced_pid(connection):
        raise Unfit(
            "its engine leads to a pooler, which might lend this session's settings to others: give the Database the "
            "server's address, or pooled_by_session=True if each client keeps its server session"
        )
    values, chosen = settings.read_all(connection)
    before = {name: values[name] if name in chosen else None for name in ("session_authorization", "role", *_SHUT)}
    drivers_mode = dialect.get_readonly(raw)
    try:
        settings.restore(connection, _SHUT, is_local=False)
        connection.commit()
        dialect.set_readonly(raw, True)  # or the driver might BEGIN READ WRITE
        yield Fence(connection, values, isolation, is_read_only=read_only == "on")
    finally:
        is_restored = False
        try:
            if not connection.invalidated:
                connection.rollback()
                dialect.set_readonly(raw, drivers_mode)
                begin_quietly(connection)
                settings.restore(connection, before, is_local=False)
                connection.commit()
                is_restored = not raw.autocommit
        except Exception:  # noqa: S110 - the call's fate is known, and the connection is closed below
            pass
        finally:
            if not is_restored:
                connection.invalidate()
