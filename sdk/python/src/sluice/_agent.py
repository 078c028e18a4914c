"""What the integrations with agent frameworks share.

An agent's run is the workflow's function, and its conversation stands in for remembered steps. A repair makes
the last run's calls again, turn by turn and without the model, until one is answered differently. The
conversation is cut after that turn, the model is told, and the agent goes on from there.
"""

import itertools
import time
from collections.abc import Awaitable, Callable, Sequence
from contextvars import ContextVar
from dataclasses import dataclass, field
from typing import Any, Generic, TypeVar

from ._client import BaseClient
from ._errors import AbortedError, CallError, Code, RefusedError, SluiceError
from ._json import encode
from ._style import Blocking, Style, finish
from ._tx import BaseCall, BaseTx
from ._types import Options, Placeholder, Result, Tool

R = TypeVar("R")

ABORT_TOOL = Tool(
    name="abort_workflow",
    description="Undo everything done so far, and stop. Use it if the task cannot be completed: "
    "when you finish in any other way, all your calls take effect.",
    tier="read",
    schema={"type": "object", "required": ["reason"], "properties": {"reason": {"type": "string"}}},
    held=False,
)


class Unwinding(BaseException):
    """Carries an abort out of a framework, past every `except Exception` that would make it a tool message."""


@dataclass
class Asked:
    """A call that a model asked for. `speaker` is the framework's agent, where there can be several."""

    id: str
    tool: str
    arguments: Any
    speaker: Any = None
    told: str = ""


@dataclass
class Resumption:
    """Where an agent goes on from: the first `keep` messages, with `news` by position in place of tool results.

    If `keep` is 0 the conversation cannot be cut, and it starts from its input and `notice`.
    """

    keep: int = 0
    news: dict[int, str] = field(default_factory=dict)
    speaker: Any = None
    notice: str = ""


@dataclass
class Framework(Generic[R]):
    """How to drive one agent on one input. R is what the framework returns from a run."""

    run: Callable[[R | None, Resumption], Awaitable[R]]
    answered_ids: Callable[[R], Sequence[str | None]]  # for each message, the call that it is the result of
    answer: Callable[[R], Any]  # what to store with the outcome


class Conversation(Generic[R]):
    """One try of an agent."""

    def __init__(self, framework: Framework[R], style: Style, tx: BaseTx):
        self._framework, self._style, self.tx = framework, style, tx
        self._asked: dict[int, Asked] = {}  # by index in the run
        self.last: R | None = None

    async def play(self, tx: BaseTx) -> Any:
        self.tx = tx
        token = _current.set(self)
        try:
            resumption = Resumption() if self.last is None else await self._replay(self.last)
            if resumption is not None:
                start = time.monotonic()
                self.last = await self._framework.run(self.last, resumption)
                tx._thought_for(time.monotonic() - start)
        except Unwinding:
            tx.check()
            raise
        finally:
            _current.reset(token)
        assert self.last is not None
        return self._framework.answer(self.last)

    async def call(self, style: Style, asked: Asked) -> str:
        """Returns what to tell the model."""
        try:
            if asked.tool == ABORT_TOOL.name:
                self.tx.abort(str(asked.arguments.get("reason")))
            return await self._tell(style, asked, self._start(asked))
        except AbortedError as error:
            raise Unwinding from error

    def _start(self, asked: Asked) -> BaseCall:
        call = BaseCall(self.tx._state, self.tx._start(asked.tool, asked.arguments))
        self._asked[call.index] = asked
        return call

    async def _tell(self, style: Style, asked: Asked, call: BaseCall) -> str:
        try:
            asked.told = _describe(await call._result(style))
        except (RefusedError, CallError) as error:
            if isinstance(error, CallError) and error.retryable:
                self.tx.abort(error)  # nothing a model can mend, so the workflow is tried again
            asked.told = f"{error}. The call changed nothing."
        return asked.told

    async def _replay(self, last: R) -> Resumption | None:
        """Returns None if every answer is the same after all."""
        before, self._asked = [self._asked[index] for index in sorted(self._asked)], {}
        ids = list(self._framework.answered_ids(last))
        if any(ids.count(asked.id) != 1 for asked in before) or len({asked.id for asked in before}) < len(before):
            # A summary or a sub-agent hides a call, so there is no telling what depended on it.
            changes = " ".join(change.description for change in self.tx.changes)
            return Resumption(notice=f"[An earlier attempt at this was withdrawn, because data changed: {changes}]")
        for end, turn in itertools.groupby(before, lambda asked: _end_of_turn(ids, ids.index(asked.id))):
            resumption = Resumption(keep=end)
            for asked, was, call in [(asked, asked.told, self._start(asked)) for asked in turn]:
                if (now := await self._tell(self._style, asked, call)) != was:
                    resumption.news[ids.index(asked.id)], resumption.speaker = _news(was, now), asked.speaker
            if resumption.news:
                return resumption
        return None


_current: ContextVar[Conversation[Any]] = ContextVar("sluice.conversation")


def current() -> Conversation[Any]:
    if (conversation := _current.get(None)) is None:
        raise SluiceError("an agent with Sluice's tools must be run through Sluice, with an id", Code.INVALID)
    return conversation


def choose_tools(client: BaseClient, names: Sequence[str] | None) -> list[Tool]:
    catalog = {tool.name: tool for tool in client.tools}
    if ABORT_TOOL.name in catalog:
        raise SluiceError(f"the catalog's tool {ABORT_TOOL.name} hides the one that aborts", Code.INVALID)
    if missing := set(names or ()) - catalog.keys():
        raise SluiceError(f"the catalog has no {sorted(missing)}, only {list(catalog)}", Code.UNKNOWN_TOOL)
    return [*(catalog[name] for name in (catalog if names is None else names)), ABORT_TOOL]


async def transact(
    client: BaseClient, style: Style, framework: Framework[R], id: str, input: Any, options: Options
) -> tuple[Result[Any], R | None]:
    """Runs an agent as a workflow. With the result comes the framework's, unless the id had committed already."""
    conversations: dict[int, Conversation[R]] = {}

    def enter(tx: BaseTx) -> Any:
        job = conversations.setdefault(tx.try_.id, Conversation(framework, style, tx)).play(tx)
        return finish(job) if isinstance(style, Blocking) else job

    result = await client._run(style, BaseTx, enter, id, input, options)
    return result, None if result.repeat else conversations[result.try_id].last


def _end_of_turn(ids: Sequence[str | None], position: int) -> int:
    return next((i for i in range(position, len(ids)) if ids[i] is None), len(ids))


def _describe(value: Any) -> str:
    if isinstance(value, Placeholder):
        return (
            f"Held: this takes effect when you finish. In a later held call, {value} stands for its result, "
            f"and {value.ref('FIELD')} for one field of it."
        )
    return encode(value)


def _news(was: str, now: str) -> str:
    return (
        f"{now}\n[This answer changed before your work could commit. It was: {was}\n"
        "What you did after this turn has been withdrawn, and the rest stands. Continue from here.]"
    )
