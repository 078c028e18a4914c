"""What SQLAlchemy does not pass on from its drivers: psycopg, psycopg2, asyncpg and pg8000."""

import asyncio
from collections import deque
from typing import Any, NamedTuple

from sqlalchemy import Connection, exc
from sqlalchemy.util import await_only

# The function of the server that warns, in any language, when a commit's wait for a standby is cancelled.
_SYNC_WAIT = "SyncRepWaitForLSN"


class Report(NamedTuple):
    """An error's SQLSTATE, and the function of the server that raised it."""

    state: str
    routine: str


def report_of(error: BaseException) -> Report | None:
    """Returns None unless the error is the server's."""
    if isinstance(error, exc.DBAPIError) and error.orig:
        return report_of(error.orig.__cause__ or error.orig) or report_of(error.orig)  # asyncpg's is wrapped twice
    if state := getattr(error, "sqlstate", None) or getattr(error, "pgcode", None):
        diagnostics = getattr(error, "diag", None)
        routine = diagnostics.source_function if diagnostics else getattr(error, "server_source_function", None)
        return Report(state, routine or "")
    fields = error.args[0] if type(error).__module__.startswith("pg8000") and error.args else None
    return Report(fields["C"], fields.get("R", "")) if isinstance(fields, dict) and "C" in fields else None


def state_of(error: BaseException) -> str:
    report = report_of(error)
    return report.state if report else ""


def announced_pid(connection: Connection) -> int | None:
    """A pooler announces an id of its own. The names are asyncpg's, pg8000's, and that of either psycopg."""
    driver: Any = connection.connection.driver_connection
    if hasattr(driver, "get_server_pid"):
        return int(driver.get_server_pid())
    if key := getattr(driver, "_backend_key_data", None):
        return int.from_bytes(key[:4])
    return getattr(getattr(driver, "info", None), "backend_pid", None)


def hears_warnings(connection: Connection) -> bool:
    driver = connection.connection.driver_connection
    return any(hasattr(driver, name) for name in ("add_notice_handler", "add_log_listener", "notices"))


def commit(connection: Connection) -> bool:
    """Reports whether the commit's wait for the synchronous standbys has ended well. The server only warns if not."""
    driver: Any = connection.connection.driver_connection
    routines: list[str] = []

    def from_psycopg(notice: Any) -> None:
        routines.append(notice.source_function)

    def from_asyncpg(_: object, notice: Any) -> None:
        routines.append(notice.server_source_function)

    if hasattr(driver, "add_notice_handler"):
        driver.add_notice_handler(from_psycopg)
        try:
            connection.commit()
        finally:
            driver.remove_notice_handler(from_psycopg)
    elif hasattr(driver, "add_log_listener"):
        driver.add_log_listener(from_asyncpg)
        try:
            connection.commit()
            await_only(asyncio.sleep(0))  # the listener is called from the loop
        finally:
            driver.remove_log_listener(from_asyncpg)
    elif hasattr(driver, "notices"):  # psycopg2 keeps only their text, so any warning counts
        notices: deque[object] = deque()
        earlier, driver.notices = driver.notices, notices
        try:
            connection.commit()
        finally:
            driver.notices = earlier
        return not notices
    else:
        connection.commit()
    return _SYNC_WAIT not in routines
