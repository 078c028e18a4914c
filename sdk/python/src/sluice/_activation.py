"""The call of a transactional function that some code belongs to, even once that function has ended.

`gather(debit(), credit())` raises at the debit's refusal, and the credit goes on. The function's caller has been told
that nothing has changed, so the credit must change nothing.
"""

import asyncio
import contextlib
import gc
from collections.abc import Iterator
from contextvars import Context, ContextVar
from dataclasses import dataclass, field
from typing import Any, cast

from ._errors import Code, SluiceError
from ._run import Run

WAIT = "wait for all that a transactional function starts, as by gather with return_exceptions=True"


@dataclass(eq=False)
class Activation:
    run: Run
    name: str
    caller: "Activation | None"
    error: Exception | None = None  # set once the function has raised
    tasks: set[asyncio.Task[Any] | None] = field(default_factory=set)  # that it has started, or used Sluice in
    has_bound: bool = False  # a function, which anybody may call at any time
    jobs: list[None] = field(default_factory=list)  # an item for each running call of a function that it has bound
    outlived: bool = False  # code that it has started is known to run after its error

    def with_callers(self) -> Iterator["Activation"]:
        yield self
        if self.caller:
            yield from self.caller.with_callers()

    def note_unfinished(self) -> None:
        """Follows the function's error."""
        if self.jobs or any(task and not task.done() for task in self.tasks - {current_task()}):
            self.outlived = True

    def find_tasks(self) -> None:
        """Looks through all the tasks of the running loop, for when the SDK has not made them itself."""
        for task in asyncio.all_tasks():
            if self in _enclosing_in(_context_of(task)):
                self.tasks.add(task)


def _context_of(task: asyncio.Task[Any]) -> Context:
    if get_context := getattr(task, "get_context", None):  # from Python 3.12
        return cast(Context, get_context())
    held = [getattr(task, "_context", None), *gc.get_referents(task)]
    return next((each for each in held if isinstance(each, Context)), Context())


def _enclosing_in(context: Context) -> list[Activation]:
    own = context.get(current_activation)
    return list(own.with_callers()) if own else []


def note_bound(bound: Context) -> None:
    for activation in _enclosing_in(bound):
        activation.has_bound = True


@contextlib.contextmanager
def running_job(bound: Context) -> Iterator[None]:
    """Surrounds each call of a bound function, which may begin long after the function that bound it has raised."""
    activations = _enclosing_in(bound)
    for activation in activations:
        activation.jobs.append(None)  # before the test, since another thread may be raising
        if activation.error is not None:
            activation.outlived = True
    try:
        yield
    finally:
        for activation in activations:
            activation.jobs.pop()


current_activation: ContextVar[Activation | None] = ContextVar("sluice.activation", default=None)


def current_task() -> asyncio.Task[Any] | None:
    return asyncio.current_task() if asyncio._get_running_loop() else None


def enclosing(run: Run) -> list[Activation]:
    """Lists the functions that the calling code belongs to, from the innermost."""
    own = current_activation.get()
    return list(own.with_callers()) if own and own.run is run else []


def note_use(run: Run) -> None:
    for activation in enclosing(run):
        activation.tasks.add(current_task())


def refuse_if_left_behind(run: Run) -> None:
    """Comes before each change, and each use of a record."""
    for activation in enclosing(run):
        if activation.error is not None:
            message = f"{activation.name} had ended while code that it started was running: {WAIT}"
            raise SluiceError(message, Code.INVALID)
