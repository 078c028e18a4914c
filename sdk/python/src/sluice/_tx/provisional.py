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
    first = Audience(send)
    with first.lock:
        audience = state.audiences.setdefault(send, first)
        if audience is first and state.assignment and state.info.number > 1:
            send(Retraction())  # for the last worker, which has paused or died
    new = Provisional(audience)
    stream: Provisional = run.streams.setdefault(send, new)
    if stream is new:
        run.on_withdrawal.append(stream.withdraw)
    return stream


class Audience:
    """One `send`, with all that a workflow's branches have shown it."""

    def __init__(self, send: Callable[[Any], object]):
        self._send = send
        self.lock = threading.RLock()  # so that no thread's event follows its retraction
        self._shown: list[tuple[tuple[object, ...], Any]] = []  # each event, after its sources

    def show(self, event: Any, *sources: object) -> None:
        self._shown.append((sources, event))
        self._send(event)

    def withdraw(self, source: object) -> None:
        """A retraction covers all, so the events of the other sources are sent again."""
        with self.lock:
            kept = [shown for shown in self._shown if source not in shown[0]]
            if len(kept) < len(self._shown):
                self._shown = kept
                self._send(Retraction())
                for _, event in kept:
                    self._send(event)


class Provisional:
    """What one run shows to one audience."""

    def __init__(self, audience: Audience):
        self._audience, self._withdrawn = audience, False

    def __call__(self, event: Any, source: object = None) -> None:
        with self._audience.lock:
            if not self._withdrawn:
                self._audience.show(event, self, source)

    def withdraw(self) -> None:
        with self._audience.lock:
            self._withdrawn = True
            self._audience.withdraw(self)

    def withdraw_from(self, source: object) -> None:
        """Takes back the events of an agent that has raised."""
        self._audience.withdraw(source)


def later(function: Callable[P, Any], /, *args: P.args, **kwargs: P.kwargs) -> Callable[[Style], Awaitable[None]]:
    """Prepares a call for the workflow's own code to make, in whichever style that waits."""

    async def call(style: Style) -> None:
        value = function(*args, **kwargs)
        if inspect.iscoroutine(value) and isinstance(style, Blocking):
            asyncio.run(value)
        elif inspect.isawaitable(value):
            await value

    return call
