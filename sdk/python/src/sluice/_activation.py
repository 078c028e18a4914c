"""The call of a transactional function that some code belongs to, even once that function has ended.

`gather(debit(), credit())` raises at the debit's refusal, and the credit goes on. The function's caller has been told
that nothing has changed, so the credit must change nothing.
"""

import asyncio
from collections.abc import Iterator
from contextvars import ContextVar
from dataclasses import dataclass, field
from typing import Any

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

    def with_callers(self) -> Iterator["Activation"]:
        yield self
        if self.caller:
            yield from self.caller.with_callers()

    def has_other_tasks(self) -> bool:
        """Reports whether code that the function has started is known to be unfinished."""
        return any(task and not task.done() for task in self.tasks - {current_task()})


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
