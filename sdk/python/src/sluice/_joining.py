"""Keeps a workflow from committing when a call of one of an app's functions has not properly joined it."""

import functools
import inspect
import sys
from collections.abc import Callable, Coroutine
from typing import Any, TypeVar, cast

from ._agent import is_adapted
from ._current import current_tx, framework_calls
from ._errors import Code, SluiceError
from ._host import log
from ._tx import BaseTx

F = TypeVar("F", bound=Callable[..., Coroutine[Any, Any, Any]])


def must_be_awaited(name: str, function: F) -> F:
    """Returns a coroutine function that counts as a call of the current run from when it is called.

    An `async def` runs none of its code until it is awaited, so a forgotten `await` would commit without the call.
    """

    def call(*args: Any, **kwargs: Any) -> Any:
        tx = current_tx()
        if tx is None:
            return function(*args, **kwargs)

        async def awaited() -> Any:
            tx._run.unawaited.remove(name)
            return await function(*args, **kwargs)

        tx._run.unawaited.append(name)
        return awaited()

    # Frameworks ask `inspect.iscoroutinefunction`, which before Python 3.12 reads only this flag.
    if sys.version_info >= (3, 12):
        inspect.markcoroutinefunction(call)
    else:
        call.__code__ = call.__code__.replace(co_flags=call.__code__.co_flags | inspect.CO_COROUTINE)
    return cast(F, functools.wraps(function)(call))


def require_adapter(tx: BaseTx, name: str) -> None:
    """Aborts at a call by an agent that has no adapter, since nothing would tell whether that agent finishes."""
    for advice, call in framework_calls().items():
        if call is not tx._run.enclosing_calls.get(advice) and not is_adapted(advice, call):
            message = f"an agent called {name} without Sluice's adapter, so half of its work could commit: {advice}"
            tx.abort(SluiceError(message, Code.INVALID))


def outside_a_workflow(what: str, how_to_stand_alone: str) -> SluiceError:
    """Returns the error for a call or a submission that has no current run.

    A workflow hands a call to a thread pool, and then aborts. Nothing tells that call from one that is meant to
    commit alone, so the second kind has to say so.
    """
    message = (
        f"{what} outside a workflow. To commit it alone, {how_to_stand_alone}. "
        "A thread's or a queue's job joins its workflow through sluice.bind"
    )
    log.warning("%s", message)  # a pool keeps the error to itself unless it is asked
    return SluiceError(message, Code.INVALID)
