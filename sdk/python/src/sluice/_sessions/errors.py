"""Tells a function's deliberate no from a fault, which no workflow may hear as an answer. Otherwise:

the connection of a read is lost     the workflow hears "there is no embargo"     it books
"""

from collections.abc import Iterator

from sqlalchemy import exc

from .._app.datafaults import is_data_fault
from .._errors import Refused, Retry, SluiceError
from .drivers import report_of, state_of

# These speak of the program or of its surroundings, whatever its arguments were.
_FAULTS = (
    AttributeError,
    ImportError,
    MemoryError,
    NameError,
    NotImplementedError,
    OSError,
    RecursionError,
    Retry,
    SluiceError,
    SystemError,
    TypeError,
    exc.SQLAlchemyError,
)
# These classes of SQLSTATE speak of a rival or of the connection, so the next run may well succeed.
_BRIEF = ("08", "25P03", "25P04", "40", "55P03", "57")


class Unconfirmed(Exception):
    """The call may have committed. It is run again, and then finds its key."""


class Unfit(Exception):
    """The function asks for something that would not work as it does on a plain session."""


def is_deliberate(error: BaseException) -> bool:
    """An exception that was raised while a fault was handled is that fault, unless the function says `Refused`."""
    for each in _chain(error):
        if isinstance(each, Refused):
            return True
        if report := report_of(each):
            return is_data_fault(*report) and not getattr(each, "connection_invalidated", False)
        if isinstance(each, exc.DBAPIError):
            return isinstance(each, exc.DataError)  # the driver cannot send a value
        if _is_fault(each):
            return False
    return True


def _is_fault(error: BaseException) -> bool:
    if isinstance(error, exc.NoResultFound | exc.MultipleResultsFound | exc.StatementError):
        return False
    if isinstance(error, PermissionError):  # programs raise it to say no, and the system gives it a number
        return error.errno is not None
    is_drivers = type(error).__module__.startswith(("psycopg", "asyncpg", "pg8000"))
    return is_drivers or isinstance(error, _FAULTS)


def _chain(error: BaseException | None) -> Iterator[BaseException]:
    """`raise ... from None` hides a database's error from a traceback, but it is still the reason."""
    seen = set()
    while error and id(error) not in seen:
        seen.add(id(error))
        yield error
        hidden = error.__context__ if error.__suppress_context__ else None
        is_irrelevant = hidden is not None and not isinstance(hidden, exc.SQLAlchemyError | OSError)
        error = error.__cause__ or (None if is_irrelevant else error.__context__)


def is_of_the_database(error: BaseException) -> bool:
    kinds = (exc.DBAPIError, exc.TimeoutError, exc.DisconnectionError, OSError)
    return any(isinstance(each, kinds) or report_of(each) for each in _chain(error))


def is_brief(error: BaseException) -> bool:
    return any(state_of(each).startswith(_BRIEF) for each in _chain(error))


def reason_of(error: BaseException) -> str:
    """Leaves out a failed statement's text, which a model need not hear."""
    if isinstance(error, Refused | Unconfirmed | Unfit):
        return str(error)
    cause = error.orig if isinstance(error, exc.StatementError) and error.orig else error
    return f"{type(cause).__name__}: {cause}"


def refusal_of(error: Exception) -> Refused:
    return error if isinstance(error, Refused) else Refused(reason_of(error))
