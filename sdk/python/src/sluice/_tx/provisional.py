"""What a run shows or stores outside Sluice. The run may yet be repaired or aborted, so neither is final."""

import asyncio
import inspect
import threading
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from typing import Any, ParamSpec

from .._runs.attempt import AttemptState
from .._runs.run import Run
from .._wire.style import Blocking, Style

P = ParamSpec("P")


@dataclass(frozen=True)
class Retraction:
    """Withdraws all that a workflow has streamed. If the workflow runs again, it streams again from the start."""


def stream_to(state: AttemptState, run: Run, send: Callable[[Any], object]) -> "Provisional":
    """Is `Tx.provisional`. A run has one stream for each `send`, so that gets one retraction."""
    if inspect.iscoroutinefunction(send):
        raise TypeError("a stream's events are not awaited: pass a plain function, such as a queue's put_nowait")
    new = Provisional(send)
    stream: Provisional = run.streams.setdefault(send, new)
    if stream is new:
        run.on_withdrawal.append(stream.withdraw)
        if state.assignment and state.info.number > 1 and run.number == 1:
            send(Retraction())  # for the last worker, which has paused or died
    return stream


class Provisional:
    def __init__(self, send: Callable[[Any], object]):
        self._send = send
        self._lock = threading.RLock()  # so that no thread's event follows the retraction
        self._shown: list[tuple[object, Any]] = []  # each event, after its source
        self._withdrawn = False

    def __call__(self, event: Any, source: object = None) -> None:
        with self._lock:
            if not self._withdrawn:
                self._shown.append((source, event))
                self._send(event)

    def withdraw(self) -> None:
        with self._lock:
            self._withdrawn = True
            if self._shown:
                self._send(Retraction())

    def withdraw_from(self, source: object) -> None:
        """Takes back the events of an agent that has raised. A retraction covers all, so the rest are sent again."""
        with self._lock:
            kept = [shown for shown in self._shown if shown[0] is not source]
            if len(kept) < len(self._shown) and not self._withdrawn:
                self._shown = kept
                self._send(Retraction())
                for _, event in kept:
                    self._send(event)


def later(function: Callable[P, Any], /, *args: P.args, **kwargs: P.kwargs) -> Callable[[Style], Awaitable[None]]:
    """Prepares a call for the workflow's own code to make, in whichever style that waits."""

    async def call(style: Style) -> None:
        value = function(*args, **kwargs)
        if inspect.iscoroutine(value) and isinstance(style, Blocking):
            asyncio.run(value)
        elif inspect.isawaitable(value):
            await value

    return call
