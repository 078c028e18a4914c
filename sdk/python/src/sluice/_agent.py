"""What the integrations with agent frameworks share.

An agent's whole loop is the workflow's function. A repair runs that loop again from its input, so the framework's
own position is never restored or guessed. Each model request is a recorded step: the turns before the first changed
answer come from the record, and their calls from the transcript.

A run commits only on evidence that its agent finished. That the framework returned is no evidence, because it also
returns when it is interrupted, reaches a limit or gives up on the model. Each integration supplies its own evidence.
"""

import re
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Awaitable, Callable, Container, Hashable, Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from contextvars import ContextVar
from dataclasses import dataclass, field
from typing import Any, NoReturn, TypeVar, cast

from ._activation import current_task
from ._agent_steps import describe
from ._client import BaseClient
from ._errors import AbortedError, BadKey, CallError, Code, Refused, RefusedError, SluiceError
from ._event import Event
from ._given import tool_call_id
from ._json import encode, same_value
from ._provisional import require_tx
from ._run import Entry
from ._signature import plain
from ._style import Blocking, Style, finish
from ._tx import AsyncTx, BaseCall, BaseTx, Tx, started_calls
from ._types import Options, Placeholder, Result, Tool

R = TypeVar("R")
Body = Callable[[], Awaitable[Any]]
A = TypeVar("A", bound="AgentRun")

ABORT_TOOL = Tool(
    name="abort_workflow",
    description="Undo everything done so far, and stop. Use it if the task cannot be completed: "
    "when you give your final answer, all your calls take effect.",
    tier="read",
    schema={"type": "object", "required": ["reason"], "properties": {"reason": {"type": "string"}}},
    held=False,
)

# How providers say that a model ended its own turn, in lower case. Others mean a token limit, a filter or an error.
_ANSWER_ENDINGS = {"stop", "end_turn", "stop_sequence", "eos", "eos_token", "complete", "completed"}
_CALL_ENDINGS = {"tool_calls", "tool_call", "tool_use", "function_call"}
# Gemini's reasons for a limit, a filter or an error. Other providers' native reasons may be any word at all.
_GEMINI_CUTS = (
    "MAX_TOKENS",
    "SAFETY",
    "RECITATION",
    "LANGUAGE",
    "OTHER",
    "BLOCKLIST",
    "PROHIBITED_CONTENT",
    "SPII",
    "MODEL_ARMOR",
    "IMAGE_SAFETY",
    "IMAGE_PROHIBITED_CONTENT",
    "IMAGE_RECITATION",
    "IMAGE_OTHER",
    "MALFORMED_FUNCTION_CALL",
    "MALFORMED_RESPONSE",
    "UNEXPECTED_TOOL_CALL",
    "TOO_MANY_TOOL_CALLS",
)

_NATIVE_CUTS = (*_GEMINI_CUTS, "pause_turn")  # which is Anthropic's, for a turn that must be continued

# How long a call waits for the one that the model wrote before it, which the framework may never make.
ORDER_SECONDS = 1

NOTHING_CHANGED = "The call changed nothing."  # ends the message of each refusal

# A limit can end a call before its arguments, which then count as `{}`. And some providers complete the arguments.
CUT_CALLS = "the agent did not finish: a response with calls was cut short ({}), so their arguments may be incomplete"
NO_ENDING = (
    "the agent did not finish: the model's stream was cut short, or gave no reason for its end. "
    "If its server never gives one, run the agent without streaming"
)

HOW_TO_REPEAT = 'invoke the tool with the config {"configurable": {"sluice_repeat": True}}'


def is_own_ending(ending: object, has_calls: bool) -> bool:
    """Reports whether a provider's reason for stopping, if it gave one, fits a whole response.

    A response that stopped to call a tool, and has no call, has lost that call on the way. Some servers give a reason
    in several chunks of a stream, and LangChain joins those, as in `tool_callsstop`. Each of them must then fit.
    """
    reasons = "|".join(_ANSWER_ENDINGS | _CALL_ENDINGS if has_calls else _ANSWER_ENDINGS)
    return not ending or bool(re.fullmatch(f"({reasons})+", str(ending).lower()))


def native_cut(choice: object) -> str | None:
    """LiteLLM says `tool_calls` of each response of Gemini's that has calls, and `stop` of a paused one.

    It keeps the real reason elsewhere, and so does OpenRouter.
    """
    native = member_of(member_of(choice, "provider_specific_fields") or choice, "native_finish_reason")
    return str(native) if native in _NATIVE_CUTS else None


def refuse_dropped_request(item: object, dropped: Container[str]) -> None:
    """Aborts at an item of OpenAI's Responses API that waits for the client, if the framework drops items of its type.

    The words before it would pass for a final answer. A shell in one of OpenAI's containers waits for nobody.
    """
    run, kind = running(), str(member_of(item, "type"))
    if run and kind in dropped and member_of(member_of(item, "environment"), "type") in (None, "local"):
        run.refuse(
            f"the agent did not finish: its provider has paused for an answer to its {kind}, which the framework "
            "drops. Make that tool a function, or one that the provider runs without asking"
        )


def member_of(response: object, name: str) -> object:
    """A provider's client gives the parts of a response as dicts or as objects."""
    return response.get(name) if isinstance(response, dict) else getattr(response, name, None)


class Unwinding(BaseException):
    """Carries an abort out of a framework, past every `except Exception` that would make it a tool message."""

    def __init__(self, error: AbortedError):
        self.error = error


class NothingChanged(Exception):
    """A tool's call was refused, or was a mistake. The message is what to tell the model."""


@dataclass(eq=False)
class Turn:
    """One response of a model, or one call that code has made."""

    earlier: set["Turn"]  # of its conversation: those whose calls were in its prompt, and their own earlier turns
    agent: "AgentRun | None" = None  # None for code
    enclosing: "Path" = ()
    place: Any = None  # where the framework asked the model, for `AgentRun.started_separately`
    begun: bool = False  # the framework has acted on it. A hook may discard a whole response, and ask again

    def knows(self, other: "Turn") -> bool:
        return other is self or other in self.earlier


Path = tuple[tuple[Turn | None, str], ...]
"""The calls within whose tools some code runs, outermost first: the turn that asked for each, and its id."""


@dataclass
class ToolRequest:
    """A model's request for one call of a catalog's tool."""

    turn: Turn
    previous: "ToolRequest | None"  # in the same turn
    started: Event = field(default_factory=Event)
    arguments_json: str = ""
    call: BaseCall | None = None


@dataclass(eq=False)
class OpenCall:
    """A model's call, until a model is shown what became of it."""

    id: str
    tool: str
    turn: Turn
    older_results: int  # how many results had its id in the prompt of its own turn, since some models reuse ids
    id_reused: bool = False  # by a later turn of its conversation, which any further result belongs to
    succeeded: bool = False
    refusal: str | None = None


@dataclass
class Slot:
    """A call's place in its turn."""

    previous: "Slot | None"
    asked: int = 1  # how many calls of the turn have its id
    uses: list["ToolUse"] = field(default_factory=list)  # more than were asked for, if a hook retries the tool
    reached: Event = field(default_factory=Event)  # the framework has begun the call
    done: Event = field(default_factory=Event)


@dataclass
class Change:
    """A call of a tool that may change something. Of an agent's own function, it has that function's calls."""

    turn: Turn
    arguments_json: str
    entries: list[Entry]


class Calls(list[Entry]):
    """A value for `started_calls`, which passes each call on to the enclosing value at once."""

    def __init__(self, notice: Callable[[Entry], None] | None = None):
        self._outer, self._notice = started_calls.get(), notice

    def append(self, entry: Entry) -> None:
        super().append(entry)
        if self._notice:
            self._notice(entry)
        if self._outer is not None:
            self._outer.append(entry)

    def extend(self, entries: Iterable[Entry]) -> None:
        for entry in entries:
            self.append(entry)


@dataclass
class ToolUse:
    """One execution of a tool."""

    id: str
    tool: str
    entries: list[Entry]  # the calls that its code has made, which may grow after it has timed out
    result: tuple[Any] | None = None
    failure: BaseException | None = None
    shown: bool = False  # a model has read its result


@dataclass
class AsyncTool:
    """Where a tool that is a coroutine function runs. Any other thread or task within it is one of its own."""

    agent: "AgentRun"
    thread: int
    task: object


async_tool: ContextVar[AsyncTool | None] = ContextVar("sluice.async_tool", default=None)


class Agents:
    """What all the agents of one run of a workflow have done. Code may run several, or one within another's tool."""

    def __init__(self, tx: BaseTx):
        self._tx = tx
        self.lock = threading.Lock()
        self.changes: defaultdict[str, list[Change]] = defaultdict(list)  # by tool
        self.turns: dict[str, Turn] = {}  # by call id, the latest that asked for a call of any tool
        self.uses: list[ToolUse] = []
        self.running = 0
        self.histories: set[Hashable] = set()  # the threads and sessions that they have run on

    def changed(self, entries: Iterable[Entry]) -> bool:
        """Reports whether any of the calls changes something, and has taken effect or still may."""
        return self._tx._changed(entries)

    def lost_work(self) -> str | None:
        """Finds a tool that charged and then failed or timed out. Its model is told of a failure, and charges again."""
        for use in self.uses:
            if use.failure is not None and self.changed(use.entries):
                failed = f"{use.tool} failed with {use.failure!r} after it had changed something through Sluice"
                return f"{failed}, so it or its nested agent did not finish"
        return None

    def unfinished(self) -> str | None:
        """Is asked just before the commit."""
        return "an agent was running" if self.running else self.lost_work()


class AgentRun:
    """One run of an agent's loop, from its input."""

    unwinds = False  # whether an abort crosses the framework as an `Unwinding`

    def __init__(self, tx: BaseTx):
        with tx._state.link.lock:
            tx._run.agents = tx._run.agents or Agents(tx)
        self.tx, self.all = tx, cast(Agents, tx._run.agents)
        self.outer = running()  # the agent within which it runs
        self.unseen_refusal: str | None = None  # of a call since the last model response
        self.asked_to_abort = False  # by a model, even if the framework never ran that call
        self._requests: dict[tuple[str, str], list[ToolRequest]] = {}  # by call id and tool; some models reuse ids
        self._uses: dict[str, ToolUse] = {}  # by call id, the latest
        self._slots: dict[str, Slot] = {}  # likewise
        self._open: list[OpenCall] = []
        self._refusal_counts: Counter[str] = Counter()  # by call id

    @contextmanager
    def entered(self) -> Iterator[None]:
        """Surrounds the framework's loop. If that raises after a change, catching the error commits nothing."""
        calls, outer, start = Calls(self.note_call), _current.get(), time.monotonic()
        with self.all.lock:
            self.all.running += 1
        _current.set(self)
        outer_calls = started_calls.get()
        started_calls.set(calls)
        try:
            yield
            if self.asked_to_abort:  # its call was malformed, or over a limit, and it may have said "I have aborted"
                self.tx.abort("the model asked to abort")
        except Unwinding as abort:
            raise abort.error from abort.error.__cause__
        except BaseException as error:
            if self.asked_to_abort or self.all.changed(calls):
                stopped = SluiceError("the agent did not finish: it was stopped after it had changed something")
                self.tx._run.declined = self.tx._run.declined or (error if isinstance(error, Exception) else stopped)
            raise
        finally:
            started_calls.set(outer_calls)  # and not `reset`, since a stream may be closed from another task
            _current.set(outer)
            self.tx._thought_for(time.monotonic() - start)
            with self.all.lock:
                self.all.running -= 1

    @contextmanager
    def unwinding(self) -> Iterator[None]:
        try:
            yield
        except AbortedError as error:
            if self.unwinds:
                raise Unwinding(error) from error
            raise

    def check(self) -> None:
        """Spends no model request on an attempt that is over."""
        with self.unwinding():
            self.tx.check()
        if lost := self.all.lost_work():
            self.refuse(lost)

    def refuse(self, reason: str) -> NoReturn:
        """Aborts the workflow, because committing it might keep half of the agent's work."""
        with self.unwinding():
            self.tx.abort(SluiceError(reason, Code.INVALID))

    def changes_something(self, tool: str) -> bool:
        return tool in self.tx._tools and self.tx._tools[tool].tier != "read"

    def ask_approval(self, tool: str, arguments: Any, **owner: str) -> str | None:
        """Pauses the workflow. Returns None if the answer is true, and otherwise what to tell the model.

        An answer is reused for the same question, so `owner` must tell the tool from others that have its name.
        """
        answer = self.tx.pause({"approve": tool, "arguments": arguments, **owner})
        return None if answer is True else describe_denial(answer)

    def take_history(self, history: Hashable) -> None:
        """Refuses a second agent on a history. It would not see the first, which is stored only after the commit."""
        if history in self.all.histories:
            self.refuse("a workflow can run only one agent on a thread or a session: pass the messages on instead")
        self.all.histories.add(history)

    def makes(self, framework: str, call: Any) -> bool:
        """Reports whether one of `framework_calls` is this agent's, and not that of an agent in one of its tools."""
        raise NotImplementedError

    def note_call(self, entry: Entry) -> None:
        """Is told of each call that is made within the loop, where it is made."""

    def note_prompt(self, results: Mapping[str, Any]) -> None:
        """Takes the tool results that a model is about to read, by call id.

        If a hook has dropped or reworded the result of a change, the model may make that change again.
        """
        self.check()
        for use in self._uses.values():
            if use.result and not use.shown and self.all.changed(use.entries):
                if use.id not in results or results[use.id] != getattr(use.result[0], "return_value", use.result[0]):
                    self.refuse(
                        f"the result of {use.tool} was replaced or dropped, so the model cannot know what it changed. "
                        "Pass such a result on as it is, or reject the call before it is made"
                    )
            use.shown = True

    def note_response(
        self, calls: Iterable[tuple[str, str]], shown: Iterable[str], results: Sequence[str], place: Any = None
    ) -> Turn:
        """Takes the id and tool of each call in a response, and the ids of the calls and the results in its prompt."""
        with self.all.lock:
            self.unseen_refusal, request, slot = None, None, None
            seen = {self.all.turns[id] for id in shown if id in self.all.turns}
            turn = Turn(seen.union(*(other.earlier for other in seen)), self, _enclosing.get(), place)
            asked: Counter[str] = Counter()
            for id, tool in calls:
                self.all.turns[id] = turn
                self._uses.pop(id, None)
                for call in self._open:
                    call.id_reused |= call.id == id and call.turn in turn.earlier
                self._open.append(OpenCall(id, tool, turn, results.count(id)))
                asked[id] += 1
                self._slots[id] = slot = Slot(slot, asked[id])
                self.asked_to_abort |= tool == ABORT_TOOL.name
                if tool in self.tx._tools:
                    request = ToolRequest(turn, request)
                    self._requests.setdefault((id, tool), []).append(request)
            return turn

    def open_calls(self, id: str) -> list[OpenCall]:
        """Returns the calls that have an id in the latest turn that used it, unless their results have been shown."""
        return [call for call in list(self._open) if call.id == id and call.turn is self.all.turns.get(id)]

    def note_begun(self, id: str) -> None:
        if turn := self.all.turns.get(id):
            turn.begun = True

    def note_success(self, id: str) -> None:
        """Takes a call that has returned. If a hook has retried it, its earlier refusal no longer counts."""
        calls = self.open_calls(id)
        for call in calls[:1] if len(calls) == 1 else [c for c in calls if not (c.succeeded or c.refusal)][:1]:
            call.succeeded, call.refusal = True, None

    def note_shown(self, results: Sequence[tuple[str, Any]], others: Sequence[Any], latest: Sequence[str]) -> None:
        """Takes the id and content of each tool result in a prompt, and its other messages.

        `latest` has the ids of the results that follow the model's last message. Those are new even if older ones
        have been trimmed away. Any other is new only if there are more with its id than when the call was made.

        A refusal counts as shown only in its own words. Those may be quoted, as in a nested agent's answer. In the
        call's own result the reason may have been redacted, as long as that still says that nothing has changed.
        """

        def is_shown(call: OpenCall) -> bool:
            same_id = [content for id, content in results if id == call.id and not call.id_reused]
            own = same_id[min(call.older_results, len(same_id) - latest.count(call.id)) :]
            twins = sum(other.id == call.id and other.turn is call.turn for other in self._open)
            if call.refusal is None:
                return len(own) >= twins
            if sum(quotes(text, NOTHING_CHANGED) for text in own) >= twins:
                return True
            return any(quotes(text, call.refusal) for text in own or [*others, *(content for _, content in results)])

        with self.all.lock:
            self._open = [call for call in self._open if not is_shown(call)]

    def why_left_open(self, excused: Callable[[OpenCall], bool] = lambda call: False) -> str | None:
        """Finds a call that did nothing, and that no model has heard of since.

        A model asks for a charge and a reservation. A hook drops the reservation, or a filter drops its refusal.
        The next answer is given without knowing that, and must not commit the charge.
        """
        for call in list(self._open):
            if call.refusal is not None:
                return f"the model was not told that {call.refusal}"
            if call.turn.begun and not call.succeeded and not excused(call):
                return (
                    f"the model's call of {call.tool} failed or was never made, and no model was told so. "
                    "Answer each call with a tool result"
                )
        return None

    @contextmanager
    def watching(self, id: str, tool: str) -> Iterator[ToolUse]:
        """Surrounds a tool's own code, beneath every handler that would turn its exception into a message."""
        use = ToolUse(id, tool, Calls())
        self.all.uses.append(use)
        if id:
            self._uses[id] = use
        calls = started_calls.set(use.entries)
        path = _enclosing.set((*_enclosing.get(), (self.all.turns.get(id), id)))
        call_id = tool_call_id.set(id)
        try:
            yield use
        except BaseException as failure:
            use.failure = failure
            raise
        finally:
            tool_call_id.reset(call_id)
            _enclosing.reset(path)
            started_calls.reset(calls)

    def succeeded(self, id: str) -> bool:
        return id in self._uses and self._uses[id].result is not None

    async def run_tool(self, style: Style, id: str, tool: str, arguments: Any, body: Body, is_async: bool) -> Any:
        """Runs any tool that a model has asked for. Raises `NothingChanged` for a refusal.

        `is_async` says that the tool is known to be a coroutine function, for which the framework starts no thread.

        A turn's calls run one at a time, in the model's order. In another order a repair would give them other answers.
        """
        slot = self._slots.setdefault(id, Slot(None)) if id else Slot(None)
        slot.reached.set()
        token = async_tool.set(AsyncTool(self, threading.get_ident(), current_task()) if is_async else None)
        try:
            earlier = slot.previous
            if earlier:
                await style.wait(earlier.reached, ORDER_SECONDS)
            while earlier:
                if earlier.reached.is_set:
                    await style.wait(earlier.done)
                earlier = earlier.previous
            return await self._run_tool(slot, id, tool, arguments, body)
        finally:
            async_tool.reset(token)
            slot.done.set()

    async def _run_tool(self, slot: Slot, id: str, tool: str, arguments: Any, body: Body) -> Any:
        self.check()
        self._limit_changes(slot, id, tool, slot.asked - 1)
        self.note_begun(id)
        refusals = self._refusal_counts[id]
        spelled, made = describe(arguments), len(self.all.changes[tool])
        try:
            with self.unwinding(), self.watching(id, tool) as use:
                slot.uses.append(use)
                value = await body()
                use.result = (describe_answer(value) if isinstance(value, Placeholder) else value,)
        except (Refused, RefusedError, CallError, BadKey) as error:
            if isinstance(error, CallError) and error.retryable and not error.raised:
                with self.unwinding():
                    self.tx.abort(error)
            self.check()
            raise NothingChanged(self.tell_refusal(id, error)) from error
        finally:
            for request in self._requests.get((id, tool), []):  # of a function that the cluster also lists
                request.started.set()
        if self._refusal_counts[id] == refusals:  # a catalog's tool may return its refusal
            self.note_success(id)
        self._limit_changes(slot, id, tool, slot.asked)  # a hook may have run it twice at once
        if not any(change.turn is self.all.turns.get(id) for change in self.all.changes[tool][made:]):
            self.note_work(self.all.turns.get(id), tool, spelled, use.entries)
        return use.result[0]

    def _limit_changes(self, slot: Slot, id: str, tool: str, limit: int) -> None:
        """Aborts if more runs of one call have changed something. `_start` knows a catalog's call again by its id."""
        if not any(request.call for request in self._requests.get((id, tool), [])):
            if sum(self.all.changed(use.entries) for use in slot.uses) > limit:
                self.refuse_second_run(tool)

    def refuse_second_run(self, tool: str) -> NoReturn:
        self.refuse(
            f"{tool} was run again after it had changed something through Sluice, and both runs would take effect. "
            "Retry a tool only if it was refused, and otherwise pass its result on"
        )

    def note_work(self, turn: Turn | None, tool: str, arguments_json: str, entries: list[Entry]) -> None:
        """Takes the calls that a tool's code has made for a model, and aborts if they repeat another agent's."""
        if turn and self.all.changed(entries):
            with self.all.lock:
                if not _separate.get():
                    self._refuse_rerun(turn, tool, arguments_json)
                self.all.changes[tool].append(Change(turn, arguments_json, entries))

    def note_resumed(self) -> None:
        """Lets the calls that were interrupted go on. Their tools are entered again, and repeat nothing."""
        for slot in self._slots.values():
            slot.uses.clear()

    def continue_call(self, id: str) -> list[Entry]:
        """Lets a tool be entered again for the next part of one call. Returns the calls that it has made so far."""
        if id in self._slots:
            self._slots[id].uses.clear()
        return list(self._uses[id].entries) if id in self._uses else []

    def started_separately(self, first: Turn, second: Turn) -> bool:
        """Reports whether two turns belong to agents that the code of one tool or workflow has run.

        It finds where the paths to them part. Within one conversation, a model chose both, and not code.
        """
        paths = zip([*first.enclosing, (first, "")], [*second.enclosing, (second, "")], strict=False)
        for depth, ((ours, our_id), (theirs, their_id)) in enumerate(paths):
            if (ours, our_id) != (theirs, their_id):
                if ours is None or theirs is None:
                    return depth > 0
                return (depth > 0 or ours.agent is not theirs.agent) and not theirs.knows(ours)
        return False

    def _refuse_rerun(self, turn: Turn, tool: str, arguments_json: str) -> None:
        """Aborts at a change that code or another agent has made, unless this agent's conversation includes it.

        A nested agent charges and answers. The tool that ran it dislikes the answer and runs it again. The new
        conversation has no charge in it, so its model charges too, perhaps with other words in the arguments.
        """
        for made in self.all.changes[tool]:
            if not self.all.changed(made.entries) or turn.knows(made.turn):
                continue
            rerun = made.turn.agent is not None and self.started_separately(made.turn, turn)
            if rerun or same_value(made.arguments_json, arguments_json):
                self.refuse(
                    f"an agent called {tool} without knowing that this workflow had already, and both calls "
                    "would take effect. To retry an agent, give it the messages of its first run. "
                    "If both are meant, run the agents under `with sluice.separate_tasks():`"
                )

    def was_requested(self, id: str, tool: str) -> bool:
        return (id, tool) in self._requests

    def was_made(self, id: str, tool: str) -> bool:
        """Reports whether a requested call reached Sluice. It is true of tools that are not Sluice's."""
        return self.succeeded(id) or all(request.call is not None for request in self._requests.get((id, tool), []))

    async def call(self, style: Style, id: str, tool: str, arguments: Any, repeat: bool = False) -> str:
        """Makes a call, and returns what to tell the model. Raises `RefusedError` or `CallError` as `Tx.call` does."""
        with self.unwinding():
            if tool == ABORT_TOOL.name:
                self.tx.abort(str(arguments.get("reason")))
            call = await self._start(style, id, tool, arguments, repeat)
            try:
                return describe_answer(await call._result(style))
            except CallError as error:
                if error.retryable and not error.raised:
                    self.tx.abort(error)  # nothing a model can mend, so the workflow is tried again
                raise

    def tell_refusal(self, id: str, error: object) -> str:
        """Returns what to tell the model of a call that did nothing, as JSON, with all that the service said."""
        self.unseen_refusal = str(error)
        self._refusal_counts[id] += 1
        for call in self.open_calls(id):
            call.refusal = str(error)
        told: dict[str, Any] = {"error": f"{error}. {NOTHING_CHANGED}"}
        if isinstance(error, RefusedError):
            told |= {"status": error.status, "body": error.body}
        elif isinstance(error, Refused):
            told |= {"body": plain(error.data)}
        return encode({name: value for name, value in told.items() if value is not None})

    async def _start(self, style: Style, id: str, tool: str, arguments: Any, repeat: bool) -> BaseCall:
        """Makes each requested call once, and a turn's calls in the model's order.

        A framework that retries a failed node runs that node's other tools again too, with the same ids. And it
        starts a turn's calls on threads of their own. If a repair started them in another order, their placeholders
        would change, and every later model request would miss the record.

        A call that no model requested comes from code, whose own retries the framework does not see. It may make
        the same change again only if it says so.
        """
        arguments_json, requests = encode(arguments), self._requests.get((id, tool), [])
        if requests and requests[-1].previous:
            await style.wait(requests[-1].previous.started, ORDER_SECONDS)
        with self.all.lock:
            unmade = [request for request in requests if request.call is None]
            if requests and not unmade:
                first = cast(BaseCall, requests[-1].call)
                if requests[-1].arguments_json == arguments_json:
                    if (calls := started_calls.get()) is not None:
                        calls.append(first._entry)  # this run of the tool now answers for it
                    return first
                if not repeat and self.all.changed([first._entry]):
                    self.refuse_second_run(tool)
            if requests and self.changes_something(tool) and not (repeat or _separate.get()):
                self._refuse_rerun((unmade or requests)[-1].turn, tool, arguments_json)
            call = BaseCall(self.tx._state, self.tx._start(tool, arguments, repeat or bool(requests), HOW_TO_REPEAT))
            if requests:
                request = (unmade or requests)[-1]
            else:  # code may write its call into a conversation, under this id
                request = ToolRequest(Turn(set()), None)
                if id:
                    self.all.turns[id] = request.turn
            request.arguments_json, request.call = arguments_json, call
            self.all.changes[tool].append(Change(request.turn, arguments_json, [call._entry]))
            request.started.set()
            return call


_current: ContextVar[AgentRun | None] = ContextVar("sluice.agent_run", default=None)
_enclosing: ContextVar[Path] = ContextVar("sluice.enclosing_calls", default=())
_separate: ContextVar[bool] = ContextVar("sluice.separate_tasks", default=False)


@contextmanager
def separate_tasks() -> Iterator[None]:
    """Says that the agents which run within it have different tasks, so each may make a change that another has made.

    Otherwise the second is taken for a retry of the first, and aborts the workflow.
    """
    token = _separate.set(True)
    try:
        yield
    finally:
        _separate.reset(token)


def running() -> AgentRun | None:
    return _current.get()


def is_adapted(framework: str, call: object) -> bool:
    """Reports whether one of `framework_calls` is made by an agent whose end will be seen."""
    run = running()
    while run and not run.makes(framework, call):
        run = run.outer
    return run is not None


def current(kind: type[A]) -> A:
    run = running()
    if not isinstance(run, kind):
        raise SluiceError(
            "an agent with Sluice's tools must be run through Sluice: use SluiceMiddleware.invoke, SluiceRunner.run or "
            "the capability Recorded. It cannot be streamed in any other way, since a repair withdraws its words",
            Code.INVALID,
        )
    return run


def choose_tools(client: BaseClient | None, names: Sequence[str] | None) -> list[Tool]:
    catalog = {tool.name: tool for tool in client.tools} if client else {}
    if ABORT_TOOL.name in catalog:
        raise SluiceError(f"the catalog's tool {ABORT_TOOL.name} hides the one that aborts", Code.INVALID)
    if missing := set(names or ()) - catalog.keys():
        raise SluiceError(f"the catalog has no {sorted(missing)}, only {list(catalog)}", Code.UNKNOWN_TOOL)
    return [*(catalog[name] for name in (catalog if names is None else names)), ABORT_TOOL]


async def transact(
    client: BaseClient | None,
    style: Style,
    loop: Callable[[BaseTx], Awaitable[tuple[R, Any]]],
    id: str | None,
    input: Any,
    options: Options,
) -> tuple[Result[Any] | None, R | None]:
    """Runs an agent's loop as the workflow `id`, or without one as a part of the current workflow.

    `loop` returns the framework's result, and the answer to commit with. This returns the result of the workflow if it
    ran one, and the framework's, unless the id had committed already.
    """
    if id is None:
        if options:
            raise TypeError(f"{', '.join(options)}: these are options of a workflow, and need an id")
        return None, (await loop(require_tx("without an id, an agent can run")))[0]
    if client is None:
        raise SluiceError("to run an agent with an id, give its adapter a client", Code.INVALID)
    last: dict[int, R] = {}  # by attempt

    async def play(tx: BaseTx) -> Any:
        last[tx.attempt.id], answer = await loop(tx)
        return answer

    def enter(tx: BaseTx) -> Any:
        return finish(play(tx)) if isinstance(style, Blocking) else play(tx)

    # An agent starts by calling its model, which is paid for, and may write to its framework's own store.
    kind = Tx if isinstance(style, Blocking) else AsyncTx
    result = await client._run(style, kind, enter, id, input, {"begin_first": True, **options})
    return result, None if result.repeat else last[result.attempt_id]


def quotes(content: Any, words: str) -> bool:
    """Reports whether a message has some words, however many times they have been escaped."""
    text = str(content).replace("\\", "")
    return any(spelled.replace("\\", "") in text for spelled in (words, encode(words)[1:-1]))


def describe_denial(answer: Any) -> str:
    return answer if answer and isinstance(answer, str) else "The call was denied."


def describe_answer(value: Any) -> str:
    if isinstance(value, Placeholder):
        return (
            f"Held: this takes effect when you finish. In a later held call, {value} stands for its result, "
            f"and {value.ref('FIELD')} for one field of it."
        )
    return encode(value)
