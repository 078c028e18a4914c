"""Has the server keep a function with a session inside its one transaction, whatever SQL the function sends.

A COMMIT fails, since it must first fill a held cursor whose query raises. And once the transaction has ended, the
session is read-only and finds no table. Otherwise:

    the function sends ROLLBACK, which drops its key     it inserts a row and commits      the call is run again
"""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Any

from sqlalchemy import Connection, event, exc, text

from .._errors import Refused, Retry

LEFT = "it has ended its transaction, with SQL or through the driver: call the session's commit or rollback"

_SETTINGS = text(
    "SELECT pg_backend_pid(), current_setting('default_transaction_read_only'), current_setting('search_path')"
)
_SET = text(
    """SELECT pg_catalog.set_config('default_transaction_read_only', :read_only, :is_local),
    pg_catalog.set_config('search_path', :path, :is_local)"""
)
_GUARD = "DECLARE sluice_call CURSOR WITH HOLD FOR SELECT current_setting('a function with a session may not COMMIT')"
_NO_TRANSACTION, _NO_SAVEPOINT = "25P01", "3B001"


def state_of(error: exc.DBAPIError) -> str | None:
    return getattr(error.orig, "sqlstate", None) or getattr(error.orig, "pgcode", None)


def _begin_with(connection: Connection, first: Callable[[], object]) -> None:
    """Begins a transaction. `first` precedes the engine's listeners, which may run queries or make local settings."""

    def listener(_: Connection) -> None:
        first()

    event.listen(connection, "begin", listener)
    try:
        connection.begin()
    finally:
        event.remove(connection, "begin", listener)


class Fence:
    """A connection that can write only between `begin` and the end of that transaction."""

    def __init__(self, connection: Connection, settings: dict[str, str]):
        self.connection, self._settings = connection, settings

    def begin(self, *, writes: bool) -> None:
        def lift() -> None:
            self.connection.exec_driver_sql("SET TRANSACTION READ WRITE" if writes else "SET TRANSACTION READ ONLY")
            self.connection.execute(_SET, {**self._settings, "is_local": True})

        _begin_with(self.connection, lift)

    def admit(self) -> None:
        """Precedes the function."""
        self.connection.exec_driver_sql(_GUARD)
        self.connection.exec_driver_sql("SAVEPOINT sluice_call")

    def dismiss(self) -> None:
        """Follows the function, and lets the transaction commit. Raises if that is not the one that admitted it."""
        self.connection.exec_driver_sql("CLOSE sluice_call")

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
        raise Refused("its engine has the isolation level AUTOCOMMIT: give the Database one without")
    found: list[Any] = []
    _begin_with(connection, lambda: found.extend(connection.execute(_SETTINGS).one()))
    pid, read_only, path = found
    if not pooled_by_session and pid != _announced_pid(connection.connection.driver_connection):
        raise Refused(
            "its engine leads to a pooler, which might lend this session's settings to others: give the Database the "
            "server's address, or pooled_by_session=True if each client keeps its server session"
        )
    settings, drivers_mode = {"read_only": read_only, "path": path}, dialect.get_readonly(raw)
    try:
        connection.execute(_SET, {"read_only": "on", "path": "", "is_local": False})
        connection.commit()
        dialect.set_readonly(raw, True)  # or the driver might BEGIN READ WRITE
        yield Fence(connection, settings)
    finally:
        is_restored = False
        try:
            if not connection.invalidated:
                connection.rollback()
                dialect.set_readonly(raw, drivers_mode)
                _begin_with(connection, lambda: connection.execute(_SET, {**settings, "is_local": False}))
                connection.commit()
                is_restored = not raw.autocommit
        except Exception:  # noqa: S110 - the call's fate is known, and the connection is closed below
            pass
        finally:
            if not is_restored:
                connection.invalidate()


def _announced_pid(driver: Any) -> int | None:
    """A pooler announces an id of its own. The first name is asyncpg's, and the second is that of either psycopg."""
    if hasattr(driver, "get_server_pid"):
        return int(driver.get_server_pid())
    return getattr(getattr(driver, "info", None), "backend_pid", None)
