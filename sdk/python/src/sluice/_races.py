"""Finds a task that has lost a race, and whose changes would commit all the same.

`asyncio.wait` times out without cancelling a charge, and the workflow charges another card. Such a wait withdraws its
callback from the task, as `shield` and `as_completed` do. A workflow that means both charges comes back to the task.
After a `break`, `as_completed` withdraws nothing, so its tasks count as given up until it hands over their results.
An ordinary task that has ended does not show whether it is awaited, so a workflow's tasks are of a class that does.
"""

import asyncio
import contextvars
from collections.abc import Callable, Generator
from dataclasses import dataclass, field
from functools import partial
from typing import Any, cast

from ._activation import current_activation
from ._run import Entry, Run


@dataclass(eq=False, slots=True)
class _Caller:
    """A run's function, or a task that has been started within it."""

    run: Run
    changed: Callable[[list[Entry]], bool]  # reports whether any of some calls has changed something
    parent: "_Caller | None" = None
    runner: "_Caller | None" = None  # of a bound function, whose parent is where it was bound
    calls: list[Entry] = field(default_factory=list)  # with those of the tasks and threads that it has started


_caller: contextvars.ContextVar[_Caller | None] = contextvars.ContextVar("sluice.caller", default=None)


def watch_tasks(run: Run, changed: Callable[[list[Entry]], bool]) -> None:
    """Watches the tasks that the calling task starts, unless the application makes its loop's tasks itself."""
    _caller.set(_Caller(run, changed))
    loop = asyncio.get_running_loop()
    if loop.get_task_factory() is None:
        loop.set_task_factory(_make_task)


def note_call(entry: Entry) -> None:
    waiting, seen = [_caller.get()], set()
    while waiting:
        caller = waiting.pop()
        if caller and caller.parent and not caller.run.sealed and caller not in seen:
            seen.add(caller)
            caller.calls.append(entry)
            waiting += caller.parent, caller.runner


def copy_for_this_task(bound: contextvars.Context) -> contextvars.Context:
    """Copies the context of a bound function, whose calls are also those of the task that runs it."""
    context, binder, runner = bound.copy(), bound.get(_caller), _caller.get()
    if binder and runner and runner.run is binder.run:
        context.run(_caller.set, _Caller(binder.run, binder.changed, binder, runner))
    return context


def _make_task(loop: asyncio.AbstractEventLoop, coroutine: Any, **options: Any) -> asyncio.Task[Any]:
    parent = _caller.get()
    if parent is None or parent.run.sealed or options.get("context") is not None:
        task = asyncio.Task(coroutine, loop=loop, **options)
    else:
        caller, options["context"] = _Caller(parent.run, parent.changed, parent), contextvars.copy_context()
        options["context"].run(_caller.set, caller)
        task = _WatchedTask(caller, coroutine, loop=loop, **options)
    if (own := current_activation.get()) and not own.run.sealed:
        for activation in own.with_callers():
            activation.tasks.add(task)
    return task


def sees_each_task(loop: asyncio.AbstractEventLoop) -> bool:
    return cast(object, loop.get_task_factory()) is _make_task


class _WatchedTask(asyncio.Task[Any]):
    """It is among its run's losers from when its last waiter gives up, until anything asks how it has ended."""

    def __init__(self, caller: _Caller, coroutine: Any, **options: Any):
        self._caller = caller
        super().__init__(coroutine, **options)

    def remove_done_callback(self, callback: Callable[[Any], object], /) -> int:
        removed = super().remove_done_callback(callback)
        if removed and not self.done() and not self._callbacks:
            self._note_given_up()
        return removed

    def add_done_callback(self, callback: Callable[[Any], object], /, **options: Any) -> None:
        if _is_of_as_completed(callback) and not self.done() and not self._callbacks:
            self._note_given_up()
        else:
            self._note_wanted()
        super().add_done_callback(callback, **options)

    def __await__(self) -> Generator[Any, None, Any]:
        self._note_wanted()
        return super().__await__()

    def result(self) -> Any:
        self._note_wanted()
        return super().result()

    def exception(self) -> BaseException | None:
        self._note_wanted()
        return super().exception()

    def _note_given_up(self) -> None:
        self._caller.run.losers[self] = partial(self._caller.changed, self._caller.calls)

    def _note_wanted(self) -> None:
        self._caller.run.losers.pop(self, None)


def _is_of_as_completed(callback: object) -> bool:
    owner = getattr(callback, "__qualname__", "").partition(".")[0]
    return owner in ("as_completed", "_AsCompletedIterator")  # the second from Python 3.13
