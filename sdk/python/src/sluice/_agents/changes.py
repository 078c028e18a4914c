"""Keeps the agents of one run of a workflow from making a change twice.

A model that repeats its own call is given the first answer, and the gateway refuses the commit if the run had changed
anything between the two. Any other repeat aborts the workflow, since nothing says whether it was meant.
Each run starts with no changes, or a repair would be told of a charge that its commit will undo.
"""

from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from contextvars import ContextVar
from dataclasses import dataclass
from functools import cached_property
from typing import Any

from .._values.json import Compared
from .calls import Call
from .effects import Effects

NOT_MADE_AGAIN = "Not made again. You made this very call earlier, and this is what it returned then."

Path = tuple[tuple[object, Call], ...]
"""A call, after the calls within whose tools its agent runs. Each comes with the run of its agent."""

tasks_are_separate: ContextVar[bool] = ContextVar("sluice.separate_tasks", default=False)


@contextmanager
def separate_tasks() -> Iterator[None]:
    """Says that the agents which run within it have different tasks, so each may make a change that another has made.

    Otherwise the second is taken for a retry of the first, and aborts the workflow.
    A loop in a graph of your own is one agent, whatever its prompts leave out.
    """
    token = tasks_are_separate.set(True)
    try:
        yield
    finally:
        tasks_are_separate.reset(token)


@dataclass(frozen=True)
class Arguments:
    """A call's arguments as JSON, before and after validation. Two calls may be the same if either form is.

    The first is the same although a default is a new id each time. The second is although one call spells a default,
    or a null.
    """

    given: str
    validated: str | None
    code: object = None  # of the function, since the agents of one conversation may each have a tool of one name
    context: object = None  # the contents of what the framework supplied
    spelled: frozenset[object] = frozenset()  # the places of the values that its tool can tell from omitted ones
    values: object = None  # a copy of what its tool was given, if one could be made

    @cached_property
    def _given(self) -> Compared:
        return Compared(self.given)

    @cached_property
    def _validated(self) -> Compared:
        return Compared(self.validated or "")

    def same(self, other: "Arguments") -> bool:
        if self.code is not other.code:
            return False
        if self.validated and other.validated and self._validated.same_but_for_nulls(other._validated):
            return True
        return self._given.same_value(other._given)

    def have_equal_values(self, other: "Arguments") -> bool:
        """Equal JSON after validation is no proof, since a serializer may mask an account's number."""
        if self._given.same_value(other._given):
            return True
        with suppress(Exception):  # of the user's own __eq__
            return self.values is not None and bool(self.values == other.values)
        return False

    def surely_same(self, other: "Arguments") -> bool:
        """To a patch or a filter, a default that is spelled out is another request than one that is left out."""
        return self.same(other) and self.have_equal_values(other) and self.spelled == other.spelled

    def difference(self, other: "Arguments") -> str | None:
        """Names what two calls that may be the same do not share."""
        if self.context != other.context:
            return "the context or state that it is given"
        if self.spelled != other.spelled:
            return "which of the defaults it spells out"
        if not self.have_equal_values(other):
            return "which members are null, or a value that their JSON does not show,"
        return None


@dataclass(eq=False)
class Change:
    path: Path
    part: int
    arguments: Arguments
    effects: Effects
    result: Any  # as its framework was given it
    result_json: str

    @property
    def call(self) -> Call:
        return self.path[-1][1]

    def as_repeat(self) -> str:
        """Has no index or time in it, so that a repair finds the next model request in the record."""
        return f'{{"repeat": "{NOT_MADE_AGAIN}", "result": {self.result_json}}}'


class Changes:
    def __init__(self) -> None:
        self._changes: list[Change] = []

    def add(self, change: Change) -> None:
        self._changes.append(change)

    def _latest(self, tool: str, fits: Callable[[Change], bool]) -> Change | None:
        """Finds the latest change of a tool that fits, and stands. It takes longest to find out whether one stands."""
        alike = (change for change in reversed(self._changes) if change.call.tool == tool and fits(change))
        return next((change for change in alike if change.effects.stand()), None)

    def made_by(self, call: Call, part: int) -> Change | None:
        return self._latest(call.tool, lambda made: made.call is call and made.part == part)

    def within(self, run: object) -> Effects:
        """Returns all that an agent's run has changed."""
        made = (change for change in self._changes if any(run is own for own, _ in change.path))
        return Effects(frame for change in made for frame in change.effects.frames)

    def repeated_by(self, call: Call, arguments: Arguments) -> Change | None:
        """Finds the latest call like this one in its conversation."""
        return self._latest(call.tool, lambda made: call.turn.knows(made.call.turn) and made.arguments.same(arguments))

    def forgotten_by(self, call: Call, arguments: Arguments) -> bool:
        """Reports whether a call equals a change of its own loop that its prompt has left out."""
        return self._any_unknown(
            call, lambda made: call.turn.in_loop_with(made.call.turn) and made.arguments.same(arguments)
        )

    def unknown_to(self, path: Path, arguments: Arguments) -> bool:
        """Reports whether a call may repeat a change that is not in its own conversation.

        A nested agent charges and answers. The tool that ran it dislikes the answer and runs it again. The new
        conversation has no charge in it, so its model charges too, perhaps with other words in the arguments.
        """
        return self._any_unknown(path[-1][1], lambda made: made.arguments.same(arguments) or _is_rerun(made.path, path))

    def _any_unknown(self, call: Call, fits: Callable[[Change], bool]) -> bool:
        return self._latest(call.tool, lambda made: not call.turn.knows(made.call.turn) and fits(made)) is not None


def _is_rerun(first: Path, second: Path) -> bool:
    """Finds where two paths part. At two calls, a model or a graph chose both. At two agents, code ran both."""
    for (first_run, first_call), (second_run, second_call) in zip(first, second, strict=False):
        if first_run is not second_run:
            return not second_call.turn.knows(first_call.turn)
        if first_call is not second_call:
            break
    return False
