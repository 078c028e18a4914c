"""What a run shows or stores outside Sluice. The run may yet be repaired or aborted, so neither is final."""

import asyncio
import inspect
import threading
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from typing import Any, ParamSpec

from ._activation import refuse_if_left_behind
from ._current import current_tx
from ._errors import Code, SluiceError
from ._step_record import note_shown
from ._style import Blocking, Style
from ._tx import BaseTx, note_commit_action

P = ParamSpec("P")


@dataclass(frozen=True)
class Retraction:
    """Withdraws all that a workflow has streamed. If the workflow runs again, it streams again from the start."""


def require_tx(what: str) -> BaseTx:
    tx = current_tx()
    if tx is None:
        raise SluiceError(f"{what} only inside a workflow: use @app.workflow or app.run", Code.INVALID)
    return tx


def provisional(send: Callable[[Any], object]) -> Callable[[Any], None]:
    """Returns a function that passes events to `send`, which also gets a `Retraction` if this run does not commit.

    `send` must not block. Use, for example, a queue's `put_nowait`.
    """
    if inspect.iscoroutinefunction(send):
        raise TypeError("a stream's events are not awaited: pass a plain function, such as a queue's put_nowait")
    tx = require_tx("sluice.provisional works")
    if send not in tx._run.streams:
        tx._run.streams[send] = _Stream(tx, send).show
    return tx._run.streams[send]


class _Stream:
    def __init__(self, tx: BaseTx, send: Callable[[Any], object]):
        self._send, self._run = send, tx._run
        self._lock = threading.RLock()  # so that no thread's event follows the retraction
        self._shown = self._withdrawn = False
        tx._run.on_withdrawal.append(self._withdraw)
        if tx.submitted and tx.attempt.number > 1 and tx.run == 1:
            send(Retraction())  # for the last worker, which has paused or died

    def show(self, event: Any) -> None:
        with self._lock:
            if not self._withdrawn:
                self._shown = True
                tx = current_tx()
                note_shown(self._run, self._send, event, in_run=tx is not None and tx._run is self._run)
                self._send(event)

    def _withdraw(self) -> None:
        with self._lock:
            self._withdrawn = True
            if self._shown:
                self._send(Retraction())


def after_commit(function: Callable[P, Any], /, *args: P.args, **kwargs: P.kwargs) -> None:
    """Calls a function in this process if this run commits, as to store a conversation. It may be async.

    If it raises, the workflow's caller gets a `CommittedError`. If the worker dies first, it is never called:
    what must not be lost belongs in a record or in an irreversible tool.

    It counts as a change. So if a transactional function or an agent's tool raises after it, the workflow ends.
    """
    tx = require_tx("sluice.after_commit works")
    tx.check()
    refuse_if_left_behind(tx._run)
    tx._run.after_commit.append(later(function, *args, **kwargs))
    note_commit_action("a function for after the commit")


def later(function: Callable[P, Any], /, *args: P.args, **kwargs: P.kwargs) -> Callable[[Style], Awaitable[None]]:
    """Prepares a call for the workflow's own code to make, in whichever style that waits."""

    async def call(style: Style) -> None:
        value = function(*args, **kwargs)
        if inspect.iscoroutine(value) and isinstance(style, Blocking):
            asyncio.run(value)
        elif inspect.isawaitable(value):
            await value

    return call
