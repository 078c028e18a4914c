"""One run of an agent, as a function of its workflow."""

import copy
import json
import random
import threading
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Hashable, Iterable, Iterator, Sequence
from contextlib import asynccontextmanager, contextmanager, suppress
from contextvars import ContextVar
from copy import deepcopy
from dataclasses import dataclass
from typing import Any, NoReturn

import pydantic_core

from .._errors import BadKey, CallError, Code, Fail, MissingTx, Refused, RefusedError, SluiceError
from .._tx.held import explain, held_in, with_explanations
from .._types import Placeholder
from .._values.codec import contents_of, plain
from .._values.json import decode_floats, encode
from .._wire.event import Event
from .._wire.style import Style
from .arguments import as_written, require_exact_amounts
from .calls import BY_CODE, NOTHING_CHANGED, Asked, Call, OpenCalls, Prompt, State, Turn, Where, identities, nearest
from .changes import Arguments, Change, Changes, Path, tasks_are_separate
from .effects import Effects
from .functions import ABORT_TOOL, Work
from .loan import Loan, kind_of
from .outages import wait_asked_by
from .responses import Responses

RETRY_SECONDS = 60  # for which a model request is made again while its provider is failing
FIRST_PAUSE_SECONDS, MAX_PAUSE_SECONDS = 0.5, 8


class Unwinding(BaseException):
    """Carries an error out of a framework, past every `except Exception` that would make it a tool message."""

    def __init__(self, error: Exception):
        self.error = error


class NothingChanged(Exception):
    """A tool's call was refused, or was a mistake. The message is what to tell the model."""


class Agents:
    """What all the agents of one run of a workflow have done. Code may run several, or one within another's tool."""

    def __init__(self) -> None:
        self.lock = threading.Lock()
        self.changes = Changes()
        self.turns: dict[Hashable, list[Turn]] = {}  # by the identity of each call, or its id if no model was heard
        self.histories: set[Hashable] = set()  # the threads and sessions that they have run on


@dataclass(frozen=True)
class Raised:
    tool: str
    arguments: Arguments
    error: BaseException


@dataclass(frozen=True)
class Use:
    """One execution of a tool."""

    run: "AgentRun"
    call: Call
    given: Any  # its arguments before validation
    context: object  # by which the framework knows the execution. A nested agent's calls have another
    part: int = 0  # of a call whose tool is run once for each of its operations

    @property
    def path(self) -> Path:
        return (*self.run.path, (self.run, self.call))


place: "ContextVar[AgentRun | Use | None]" = ContextVar("sluice.agent", default=None)
"""The agent whose loop, or the tool whose code, is running. It is for hooks that a framework gives no argument."""


def running() -> "AgentRun | None":
    here = place.get()
    return here.run if isinstance(here, Use) else here


class AgentRun:
    unwinds = False  # whether an error that ends the run crosses the framework as an `Unwinding`
    deliberate: tuple[type[BaseException], ...] = ()  # by which a tool tells its framework to answer, or to pause
    one_conversation = True  # in a graph, a turn knows only of the calls that were in its prompt

    def __init__(self, loan: Loan, required: Sequence[str] = ()):
        with loan.state.link.lock:
            loan.run.agents = loan.run.agents or Agents()
        self.all: Agents = loan.run.agents
        here = place.get()
        self.loan, self.within = loan, here if isinstance(here, Use) and here.run.all is self.all else None
        self.path: Path = self.within.path if self.within else ()
        self.open_calls, self.responses = OpenCalls(), Responses(loan)
        self.turns: list[Turn] = []
        self.loops: set[Where] = set()  # the subgraphs that are one conversation each
        self.raised: list[Raised] = []  # the changing calls that have raised, and have not succeeded since
        self._required = required
        self._last_work: Event | None = None  # is set when that has ended
        self._failure: Exception | None = None
        self.outage: SluiceError | None = None  # of the latest model request

    def why_unfinished(self) -> str | None:
        """Is asked when the framework has returned. Each adapter looks for its own evidence."""
        raise NotImplementedError

    def where(self) -> Where:
        return (self, "")

    def as_asked(self, call: Call) -> Any:
        """Returns a call's arguments as text, unless its provider's client has kept only an object."""
        return call.arguments

    def spells(self, content: Any, call: Call) -> bool:
        """Reports whether a tool result in a prompt is what the call returned."""
        return bool(content == call.result)

    @contextmanager
    def entered(self) -> Iterator[None]:
        """Surrounds the framework's loop, and raises unless the agent has finished."""
        start = time.monotonic()
        try:
            with placed(self):
                yield
            self.check()
            if objection := self.why_unfinished() or self._why_incomplete():
                self.fail(objection)
            self.responses.keep()
            if self.within:
                self.within.call.tools_used |= self.tools_used()
        except (Unwinding, Exception) as caught:
            error = self.outage or (caught.error if isinstance(caught, Unwinding) else caught)
            raise error from error.__cause__
        finally:
            self.responses.drop()
            self.loan.thought_for(time.monotonic() - start)
            self.honour_abort()

    def honour_abort(self) -> None:
        """A model's call to abort was malformed, or over a limit, and it may have said "I have aborted"."""
        if any(call.tool == ABORT_TOOL.name for turn in self.turns for call in turn.calls):
            self.loan.tx.abort("the model asked to abort")

    def tools_used(self) -> set[str]:
        made = [call for turn in self.turns for call in turn.calls if call.state is State.SUCCEEDED]
        return {call.tool for call in made}.union(*(call.tools_used for call in made))

    def _why_incomplete(self) -> str | None:
        for call in self.raised:
            return (
                f"its call of {call.tool} raised {call.error!r:.200}, and was not made again with success. "
                "To let an agent go on without a call, have the tool raise Refused"
            )
        missing = [tool for tool in self._required if tool not in self.tools_used()]
        return f"it is required to call {', '.join(missing)}, and no such call succeeded" if missing else None

    # Ending the run.

    def _raise(self, error: Exception) -> NoReturn:
        raise Unwinding(error) if self.unwinds else error

    def check(self) -> None:
        """Spends no model request, and runs no tool, for a run that cannot finish."""
        try:
            self.loan.tx.check()
        except Exception as error:
            self._raise(error)
        if self._failure:
            self._raise(self._failure)

    def doom(self, objection: str) -> Exception:
        """Has the agent raise at its next step, whatever its framework does until then."""
        self._failure = self._failure or _unfinished(objection)
        return self._failure

    def fail(self, objection: str) -> NoReturn:
        self._raise(self.doom(objection))

    def abort(self, cause: str | SluiceError) -> NoReturn:
        """Ends the workflow's attempt, because committing it might keep a change twice."""
        try:
            self.loan.tx.abort(SluiceError(cause, Code.INVALID) if isinstance(cause, str) else cause)
        except Exception as error:
            self._raise(error)

    # Pauses and history.

    def require_pausable(self) -> None:
        if not self.loan.tx.submitted:
            self._raise(_unfinished("it was interrupted, and only a submitted workflow can pause"))
        self.check()

    def pause(self, question: Any) -> Any:
        self.require_pausable()
        self.responses.keep()
        return decode_floats(encode(self.loan.tx.pause(question), ordered=True))

    def ask_approval(self, tool: str, arguments: Any, **owner: str) -> str | None:
        """Returns None if the answer is true, and otherwise what to tell the model.

        An answer is reused for the same question, so `owner` must tell the tool from others that have its name.
        """
        answer = self.pause({"approve": tool, "arguments": arguments, **owner})
        return None if answer is True else describe_denial(answer)

    def take_history(self, history: Hashable) -> None:
        """Refuses a second agent on a history. It would not see the first, which is stored only after the commit."""
        if history in self.all.histories:
            self.abort("a workflow can run only one agent on a thread or a session: pass the messages on instead")
        self.all.histories.add(history)

    # Model requests.

    def read(self, prompt: Prompt) -> None:
        """Takes what a model is about to be shown."""
        self.check()
        self.responses.keep()
        with self.all.lock:
            for call in self.open_calls.misreported(prompt, self.spells):
                known = self._conversation(prompt, identities(prompt.calls))
                if call.turn not in known and any(turn.has(call.id) for turn in known):
                    continue  # the result is that of a call with the same id, in a conversation beside its own
                self.abort(
                    f"the result of {call.tool} was replaced, so the model cannot know what it changed. "
                    "Pass such a result on as it is, or reject the call before it is made"
                )
            self.open_calls.close(prompt)

    def hear(self, calls: Sequence[Asked], prompt: Prompt) -> Turn:
        """Takes the calls in a response."""
        with self.all.lock:
            self.outage = None
            every, shown = list(identities([*prompt.calls, *calls])), len(prompt.calls)
            turn = Turn(self.where(), self._conversation(prompt, every[:shown]))
            for id, tool, arguments in calls:
                turn.add(id, tool, copy.deepcopy(arguments), sum(id == other for other, _ in prompt.results))
            for identity in every[shown:]:
                self.all.turns.setdefault(identity, []).append(turn)
            self.turns.append(turn)
            self.open_calls.add(turn)
            return turn

    def _conversation(self, prompt: Prompt, its_identities: Iterable[Hashable]) -> set[Turn]:
        """Returns the turns that a prompt goes on from. In one graph an id is enough, as a node may rewrite a call."""
        here, ids = self.where(), {id for id, _, _ in prompt.calls}
        own = [turn for turn in self.turns if self.one_conversation or turn.where[:-1] == here[:-1]]
        choices = [turns for identity in (*its_identities, *ids) if (turns := self.all.turns.get(identity))]
        if self.one_conversation or here[:-1] in self.loops:
            choices.append(own[-1:])
        else:
            choices += [[turn for turn in own if turn.has(id)] for id in ids]
        seen = {turn for turns in choices if (turn := nearest(turns, here))}
        return seen.union(*(turn.earlier for turn in seen))

    async def persist(
        self, style: Style, ask: Callable[[], Awaitable[Any]], streamed: Callable[[], bool] = lambda: False
    ) -> Any:
        """Makes a model request until its provider answers, so that the workflow's reversible calls stand meanwhile.

        A request that has `streamed` something is not made again, since only a new attempt withdraws those words.
        """
        deadline, pause = 0.0, FIRST_PAUSE_SECONDS
        while True:
            try:
                return await ask()
            except Exception as error:
                least = self.note_failure(error)
                deadline = deadline or time.monotonic() + RETRY_SECONDS
                if least is None or streamed() or time.monotonic() + least >= deadline:
                    raise
            await style.wait(Event(), max(least, random.uniform(pause / 2, pause)))
            pause = min(2 * pause, MAX_PAUSE_SECONDS)
            self.outage = None
            self.check()

    def note_failure(self, error: BaseException) -> float | None:
        """Takes a model request's error. If that is an outage, so is the run's own, unless another request succeeds."""
        least, self.outage = wait_asked_by(error), None
        if least is not None:
            self.outage = SluiceError(f"the model's provider is failing: {error!r}", Code.UNAVAILABLE, True, least)
            self.outage.__cause__ = error
        return least

    # Tools.

    def find(self, id: str, tool: str, given: Any = None) -> Call | None:
        """Finds a call in the nearest turn that used its id. A hook may have rewritten it, and two may share an id."""
        turn = nearest([turn for turn in self.turns if turn.has(id)], self.where())
        if turn is None:
            return None
        calls = [call for call in turn.calls if call.id == id]
        return min(reversed(calls), key=lambda call: (call.tool != tool, call.arguments != given, _rank(call, calls)))

    def take(self, id: str, tool: str, given: Any = None) -> Call:
        """Begins a call. If no recorded model has asked for it, as one in a given history, it is a turn of its own."""
        with self.all.lock:
            call = self.find(id, tool, given)
            if call is None:
                self.turns.append(Turn(self.where(), set() if id == BY_CODE else set(self.turns)))
                call = self.turns[-1].add(id, tool, given)
                self.all.turns.setdefault(id, []).append(call.turn)
            call.tool = tool
            call.begin()
            return call

    async def use(self, style: Style, use: Use, execute: Callable[[], Awaitable[Any]]) -> Any:
        """Runs any tool, beneath each handler that would turn its error into a message. Raises `NothingChanged`."""
        call, ending = use.call, State.FAILED
        try:
            await call.wait_for_earlier_calls(style)
            self.check()
            self.responses.keep()
            with placed(use):
                call.result = await execute()
            ending = State.SUCCEEDED
            return call.result
        except MissingTx as error:
            self.abort(str(error))
        except Fail as error:  # a final no, which a framework would make a message that the model may pass over
            self._failure = self._failure or error
            self._raise(error)
        except (Refused, RefusedError, CallError, BadKey) as error:
            if isinstance(error, CallError) and error.retryable and not error.raised:
                self.abort(error)  # nothing a model can mend, so the workflow is tried again
            self.check()
            raise NothingChanged(tell_refusal(call, error)) from error
        except Exception:
            self.check()
            raise
        finally:
            call.end(ending)

    async def make(self, style: Style, use: Use, work: Work) -> Any:
        """Does a tool's work with a `tx` of its own, unless that would make a change twice."""
        if use.call.id != BY_CODE:
            require_exact_amounts(self.as_asked(use.call), work.validated)
        given, validated = describe(use.given), _exact_json(work.arguments)
        arguments = Arguments(given, validated, work.code, _contents(work.context), work.spelled, _copy(work.arguments))
        listed = self.loan.frame.listed(work.name) if work.configured else None
        repeat = work.repeat or bool(listed and listed.repeat)
        async with self._alone(style):
            if use.call.id != BY_CODE and (earlier := self.earlier_answer(use, arguments, repeat)):
                return earlier[0]
            with self.noting_errors(work.name, arguments, lambda _: work.may_change):
                value, effects = await self.function(style, work)
            if isinstance(value, Placeholder):
                self.loan.run.explained.append(value)
                result = value = explain(value)
            else:
                if use.call.id != BY_CODE and not work.may_be_final:  # so that no code takes the notice for data
                    self.loan.run.explained += (held := held_in(value, self.loan.run.calls))
                    value = with_explanations(value, held)
                result = encode(value) if work.as_json else value
            use.call.tools_used.add(work.name)
            self.note_change(use, arguments, effects, value, result)
            return result

    @contextmanager
    def noting_errors(self, tool: str, arguments: Arguments, counts: Callable[[BaseException], bool]) -> Iterator[None]:
        """A hook shows a booking's error to the model, which apologises. The charge before it must not commit."""
        try:
            yield
        except BaseException as error:
            is_answer = isinstance(error, (Refused, RefusedError, BadKey, *self.deliberate))
            if counts(error) and (error.raised if isinstance(error, CallError) else not is_answer):
                self.raised.append(Raised(tool, arguments, error))
            raise
        self.raised[:] = [
            call for call in self.raised if call.tool != tool or not call.arguments.surely_same(arguments)
        ]

    @asynccontextmanager
    async def _alone(self, style: Style) -> AsyncIterator[None]:
        """A graph retries a node while one of its calls is still running. The retry must see what that has changed."""
        ended = Event()
        with self.all.lock:
            before, self._last_work = self._last_work, ended
        try:
            if before:
                await style.wait(before)
            yield
        finally:
            if before:
                before.on(ended.set)
            else:
                ended.set()

    async def function(self, style: Style, work: Work) -> tuple[Any, Effects]:
        self.responses.keep()
        effects = Effects()

        def do(tx: Any) -> Any:
            effects.frames.append(tx._frame)
            return work.do(tx)

        return await self.loan.function(work.name, do, kind_of(style)), effects

    def earlier_answer(self, use: Use, arguments: Arguments, repeat: bool) -> tuple[Any] | None:
        """Returns what to answer in place of making a call, if anything."""
        call, changes = use.call, self.all.changes
        if own := changes.made_by(call, use.part):  # a hook runs the tool again, or a graph its node
            if own.arguments.surely_same(arguments):
                return (own.result,)
            self._refuse_second_run(call)
        if not repeat and (first := changes.repeated_by(call, arguments)):
            call.tools_used |= first.call.tools_used
            with self.loan.frame.lock:
                first.effects.report_repeat(call.tool, first.arguments.difference(arguments))
            return (first.as_repeat(),)
        self._refuse_unknown(use, arguments, repeat)
        return None

    def note_change(self, use: Use, arguments: Arguments, effects: Effects, value: Any, result: Any) -> None:
        """Takes a call's value, and the result that its framework is given."""
        if effects.stand():
            if self.all.changes.made_by(use.call, use.part):  # a hook has run it twice at once
                self._refuse_second_run(use.call)
            value = getattr(value, "return_value", value)
            text = _exact_json(value) or describe(value)
            self.all.changes.add(Change(use.path, use.part, arguments, effects, result, text))
            use.call.changed = True

    def _refuse_second_run(self, call: Call) -> NoReturn:
        self.abort(
            f"{call.tool} was run again after it had changed something through Sluice, and both runs would take "
            "effect. Retry a tool only if it was refused, and otherwise pass its result on"
        )

    def _refuse_unknown(self, use: Use, arguments: Arguments, repeat: bool) -> None:
        if not (repeat or tasks_are_separate.get()) and self.all.changes.unknown_to(use.path, arguments):
            self.abort(
                f"an agent called {use.call.tool} without knowing that this workflow had already, and both calls "
                "would take effect. To retry an agent, give it the messages of its first run. "
                "If both are meant, run the agents under `with sluice.separate_tasks():`"
            )
        if not repeat and self.all.changes.forgotten_by(use.call, arguments):
            self.abort(
                f"a loop called {use.call.tool} again with the same arguments, without knowing that it had already. "
                "Keep its earlier calls in its prompt. If each round has its own task, invoke the graph once for each, "
                "or give the tool an argument that says what it acts on"
            )


def _unfinished(objection: str) -> SluiceError:
    return SluiceError(f"the agent did not finish: {objection}", Code.INVALID)


def _rank(call: Call, twins: list[Call]) -> int:
    return twins.index(call) if call.state is State.ASKED else len(twins)


@contextmanager
def placed(here: AgentRun | Use) -> Iterator[None]:
    outer = place.get()
    place.set(here)
    try:
        yield
    finally:
        place.set(outer)  # and not `reset`, since a stream may be closed from another task


def current_use(context: object, tool: str, new_line: str) -> Use:
    """Returns the execution that an adapter has begun for a framework's context. Any other agent has no `tx`."""
    here = place.get()
    if isinstance(here, Use) and here.context is context:
        return here
    lacks_tx(tool, new_line)


def written_text() -> Any:
    """Returns the arguments of the running tool's call, as its model wrote them. Some providers give an object."""
    here = place.get()
    return here.call.arguments if isinstance(here, Use) else None


def written_arguments() -> dict[str, Any]:
    return as_written(written_text())


def is_listed(tool: str) -> bool:
    """Reports whether a tool of the running agent is one of the cluster's."""
    run = running()
    return run is not None and run.loan.frame.listed(tool) is not None


def lacks_tx(tool: str, new_line: str) -> NoReturn:
    message = f"{tool} needs a tx, and its agent was run without one. Write `{new_line}`"
    if run := running():
        run.abort(f"{message}, in a function that takes a tx and is given to the outer agent through tools(...)")
    raise MissingTx(message)


def tell_refusal(call: Call, error: object) -> str:
    """Returns what to tell the model of a call that did nothing, as JSON, with all that the service said."""
    call.refusal = str(error)
    told: dict[str, Any] = {"error": f"{error}. {NOTHING_CHANGED}"}
    if isinstance(error, RefusedError):
        told |= {"status": error.status, "body": error.body}
    elif isinstance(error, Refused):
        told |= {"body": plain(error.data)}
    return encode({name: value for name, value in told.items() if value is not None})


def describe(value: Any) -> str:
    """Spells a framework's object the same in every process. A part that has no JSON is spelled by `repr`."""
    with suppress(TypeError, ValueError):
        value = plain(value)
    return json.dumps(value, default=lambda part: pydantic_core.to_jsonable_python(part, fallback=repr))


def _exact_json(value: Any) -> str | None:
    with suppress(TypeError, ValueError):
        return encode(plain(value))
    return None


def _copy(value: Any) -> object:
    """A tool may change its arguments in place."""
    with suppress(Exception):
        return deepcopy(value)
    return None


def _contents(context: Any) -> object:
    """Spells each member that has JSON, since a context may also hold such things as connections."""
    if isinstance(context, list):
        return list(map(_contents, context))
    members = context if isinstance(context, dict) else getattr(context, "__dict__", {})
    return contents_of(context) or {name: contents_of(member) for name, member in members.items()}


def describe_denial(answer: Any) -> str:
    return answer if answer and isinstance(answer, str) else "The call was denied."
