"""Follows each call that a model asks for, until a model has been told what became of it."""

import enum
import itertools
import json
from collections.abc import Callable, Hashable, Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from typing import Any

from .._values.json import encode
from .._wire.event import Event
from .._wire.style import Style

# How long a call waits for the one that the model wrote before it, which the framework may never make.
ORDER_SECONDS = 1

BY_CODE = "(code)"  # stands for the id of a call that no model has asked for
NOTHING_CHANGED = "The call changed nothing."  # ends the message of each refusal

Asked = tuple[str, str, Any]
"""A call's id, tool and arguments, as its model wrote them."""

Where = tuple[object, ...]
"""An agent's run, and in a graph each execution of a node that the code is within, the outermost first."""

_spell = json.JSONEncoder(sort_keys=True, default=repr).encode


class State(enum.Enum):
    ASKED = enum.auto()
    RUNNING = enum.auto()
    SUCCEEDED = enum.auto()
    FAILED = enum.auto()  # or was refused. A hook may run it again


@dataclass(eq=False, repr=False)
class Execution:
    """One execution of a graph's node, or of a `@task`."""

    by_code: bool  # it is a `@task`. Those of one node are all in its step, even if each begins after the last
    ended: bool = False
    known: set["Turn"] = field(default_factory=set)  # the turns that a model within it has gone on from


@dataclass(eq=False, repr=False)
class Turn:
    """One response of a model, or one call that a graph's code has made."""

    where: Where
    earlier: set["Turn"] = field(default_factory=set)  # of its conversation
    calls: list["Call"] = field(default_factory=list)
    ids: set[str] = field(default_factory=set)  # of those
    discardable: bool = True  # by a hook, which then asks again
    node: str | None = None  # of the graph that asked its model, and
    step: int | None = None  # that graph's step
    within: Sequence[Execution] = ()  # those that asked its model, the outermost first

    @property
    def begun(self) -> bool:
        """Whether the framework has acted on it."""
        return not self.discardable or any(call.state is not State.ASKED for call in self.calls)

    @property
    def nodes(self) -> list[object]:
        """Tells its node from any other graph's node of that name. It is the same in each execution."""
        return [self.where[0], *(str(execution).partition(":")[0] for execution in self.where[1:])]

    def is_on_path_to(self, here: Where) -> bool:
        """Reports whether some code is in its graph, in one within that, or in one around it."""
        return all(own == other for own, other in zip(self.where[:-1], here[:-1], strict=False))

    def knows(self, other: "Turn") -> bool:
        return other is self or other in self.earlier

    def in_loop_with(self, other: "Turn") -> bool:
        """Reports whether one node of one graph has asked for both in turn. The tasks of a `Send` run side by side."""
        if self.node is None or (self.node, self.where[0]) != (other.node, other.where[0]):
            return False
        in_turn = self.where[:-1] == other.where[:-1] and (self.step != other.step or self.where == other.where)
        return in_turn or self._follows_task_of(other)

    def _follows_task_of(self, other: "Turn") -> bool:
        """A `@task` that ended before its model read the results was one turn of its caller's loop, and no agent."""
        theirs = [execution for execution in other.within if execution not in self.within]
        are_tasks = bool(theirs) and all(execution.by_code for execution in theirs)
        return are_tasks and theirs[0].ended and other not in theirs[0].known

    def has(self, id: str) -> bool:
        return id in self.ids and id != BY_CODE

    def add(self, id: str, tool: str, arguments: Any, older_results: int = 0) -> "Call":
        self.calls.append(Call(id, tool, arguments, self, older_results))
        self.ids.add(id)
        return self.calls[-1]


def nearest(turns: Sequence[Turn], here: Where) -> Turn | None:
    """Returns the latest of those that are nearest. Subgraphs side by side may each have a call named `call_0`."""

    def shared(turn: Turn) -> int:
        return len(list(itertools.takewhile(lambda pair: pair[0] == pair[1], zip(turn.where, here, strict=False))))

    return turns[0] if len(turns) == 1 else max(reversed(turns), key=shared, default=None)


def identities(calls: Iterable[Asked]) -> Iterator[Hashable]:
    """Tells a conversation's calls from each other, and from those of an older history that have the same ids."""
    counts: dict[Hashable, int] = {}
    for call in calls:
        spelled = call if type(call[2]) is str else _spell(call)
        counts[spelled] = count = counts.get(spelled, 0) + 1
        yield spelled, count


@dataclass(eq=False, repr=False)
class Call:
    id: str
    tool: str
    arguments: Any
    turn: Turn
    older_results: int  # how many results had its id in the prompt of its own turn, since some models reuse ids
    id_reused: bool = False  # by a later turn of its conversation, which any further result belongs to
    state: State = State.ASKED
    refusal: str | None = None
    changed: bool = False  # it has changed something through Sluice
    result: Any = None  # as the framework was given it
    tools_used: set[str] = field(default_factory=set)  # by the agents that have finished within it
    reached: Event = field(default_factory=Event)
    done: Event = field(default_factory=Event)

    def begin(self) -> None:
        self.state, self.refusal = State.RUNNING, None
        self.reached.set()

    def end(self, state: State) -> None:
        self.state = state
        self.reached.set()
        self.done.set()

    async def wait_for_earlier_calls(self, style: Style) -> None:
        """A turn's calls run one at a time, in the model's order. In another, a repair would give other answers."""
        earlier = self.turn.calls[: self.turn.calls.index(self)]
        if earlier:
            await style.wait(earlier[-1].reached, ORDER_SECONDS)
        for call in reversed(earlier):
            if call.reached.is_set:
                await style.wait(call.done)


@dataclass
class Prompt:
    """What a model is about to read."""

    calls: Sequence[Asked]
    results: Sequence[tuple[str, Any]]  # the id and content of each
    latest: Sequence[str]  # the ids of the results that follow the model's last message
    others: Sequence[Any]  # the contents of its other messages


class OpenCalls:
    """The calls of one agent whose results no model has read."""

    def __init__(self) -> None:
        self._calls: list[Call] = []

    def __contains__(self, call: Call) -> bool:
        return call in self._calls

    def add(self, turn: Turn) -> None:
        ids = {call.id for call in turn.calls}
        for call in self._calls:
            call.id_reused |= call.id in ids and call.turn in turn.earlier
        self._calls += turn.calls

    def misreported(self, prompt: Prompt, spells: Callable[[Any, Call], bool]) -> Iterator[Call]:
        """Yields the changes whose results a hook has reworded. A model that reads "failed" makes the change again."""
        for call in self._calls:
            own = _own_results(call, prompt)
            if call.changed and own and not any(spells(content, call) for content in own):
                yield call

    def close(self, prompt: Prompt) -> None:
        self._calls = [call for call in self._calls if not self._is_shown(call, prompt)]

    def _is_shown(self, call: Call, prompt: Prompt) -> bool:
        """A refusal counts as shown only in its own words, which another message may quote.

        In the call's own result the reason may have been redacted, as long as that still says that nothing has changed.
        """
        own, twins = _own_results(call, prompt), sum(other.id == call.id for other in call.turn.calls)
        if call.refusal is None:
            return len(own) >= twins
        if sum(_quotes(text, NOTHING_CHANGED) for text in own) >= twins:
            return True
        everything = [*prompt.others, *(content for _, content in prompt.results)]
        return any(_quotes(text, call.refusal) for text in own or everything)

    def why_left_open(self, last: Turn, *, is_running: bool = False) -> str | None:
        """Finds a call that the agent's last response did not know about. If that `is_running`, its own do not count.

        A model asks for a charge and a reservation. A hook drops the reservation, or a filter drops its refusal.
        The next answer is given without knowing that, and must not commit the charge.
        """
        for call in sorted((call for call in self._calls if last.knows(call.turn)), key=lambda call: call.changed):
            if call.refusal is not None:
                return f"the model was not told that {call.refusal}"
            if call.turn is last:
                if call.state is not State.SUCCEEDED and not is_running:
                    return f"the call of {call.tool} in its last turn failed, or was never made"
            elif call.turn.begun and call.state is not State.SUCCEEDED:
                return (
                    f"the model's call of {call.tool} failed or was never made, and no model was told so. "
                    "Answer each call with a tool result"
                )
            elif call.changed:
                return (
                    f"the result of {call.tool} was dropped, so no model can know what it changed. "
                    "Let hooks and filters keep the results of the latest turn"
                )
        return None


def _own_results(call: Call, prompt: Prompt) -> list[Any]:
    """The latest results are new even if older ones were trimmed away. Others are new only if there are more now."""
    same_id = [content for id, content in prompt.results if id == call.id and not call.id_reused]
    return same_id[min(call.older_results, len(same_id) - prompt.latest.count(call.id)) :]


def _quotes(content: Any, words: str) -> bool:
    """Reports whether a message has some words, however many times they have been escaped."""
    text = str(content).replace("\\", "")
    return any(spelled.replace("\\", "") in text for spelled in (words, encode(words)[1:-1]))
