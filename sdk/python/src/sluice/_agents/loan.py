"""All that an agent uses of its workflow."""

from collections.abc import AsyncIterator, Callable
from contextlib import AbstractAsyncContextManager, asynccontextmanager
from functools import partial
from typing import Any

from .._app.declared import is_async
from .._errors import MissingTx
from .._tx.handle import AsyncTx, BaseTx, Tx
from .._tx.provisional import stream_to
from .._tx.scope import Scope
from .._wire.style import Blocking, Style


class Loan:
    """A `tx` that is lent to an agent. A framework may use this from any of its tasks and threads."""

    def __init__(self, scope: Scope):
        self.frame, self.state, self.run = scope.frame, scope.frame.state, scope.frame.run
        self.step, self.function = scope.step, scope.function

    @property
    def tx(self) -> Tx:
        """A `tx` of the agent for the present task or thread. Use it only for what does not wait."""
        return Tx(self.frame)

    def stream(self, send: Callable[[Any], object]) -> Callable[[Any], None]:
        """Is `tx.provisional`, but the events are also withdrawn if the agent raises and its caller goes on."""
        return partial(stream_to(self.state, self.run, send), source=self)

    def thought_for(self, seconds: float) -> None:
        """Sizes the budget of a repair's claims."""
        with self.frame.lock:
            self.state.slowest_step = max(self.state.slowest_step, seconds)


def lend(tx: object, style: Style, plain_line: str, async_line: str) -> AbstractAsyncContextManager[Loan]:
    """Makes a block a function that happens whole or not at all. The lines show how to run an agent in each style.

    The `tx` is busy from this call on, so an agent that is never awaited is found.
    """
    if not isinstance(tx, BaseTx):
        line = plain_line if isinstance(style, Blocking) else async_line
        raise MissingTx(f"an agent is run with its workflow's tx first. Write `{line}`")
    if not isinstance(tx, kind_of(style)):
        kind, line = ("a plain", plain_line) if isinstance(tx, Tx) else ("an async", async_line)
        raise TypeError(f"this is the tx of {kind} function. Write `{line}`")
    tx._frame.leave_fence()
    return _lent(tx._open("the agent"))


@asynccontextmanager
async def _lent(scope: Scope) -> AsyncIterator[Loan]:
    async with scope:
        loan = Loan(scope)
        try:
            yield loan
        except BaseException:
            for stream in list(loan.run.streams.values()):
                stream.withdraw_from(loan)
            raise


def kind_of(style: Style) -> type[BaseTx]:
    return Tx if isinstance(style, Blocking) else AsyncTx


def as_transactional(name: str, function: Callable[..., Any], call: Callable[[Any], Any]) -> Callable[[BaseTx], Any]:
    """Has `call(tx)`, which calls an undeclared function, get the kind of `tx` that suits that function."""
    return lambda tx: tx._function(name, call, is_async(function))
