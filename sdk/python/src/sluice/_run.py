"""The calls of one run, and how a repair answers them from the last run's."""

import asyncio
import weakref
from collections import Counter
from collections.abc import Awaitable, Callable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any

from . import sluice_pb2 as pb
from ._errors import Code, SluiceError
from ._event import Event
from ._given import Given, Mark
from ._history import NotedStep
from ._json import same_value
from ._link import log
from ._shortcut import Shortcut
from ._stream import Stream
from ._unset import without_unset

COLLECTION_TOOLS = (".get", ".find", ".put", ".delete")  # no list has them, and a repeat of one doubles nothing


@dataclass(slots=True)
class MadeCall:
    """The fields of a `pb.MadeCall`. They are read often, which is slow in a message, and most calls never need one."""

    index: int
    tool: str
    arguments_json: str


@dataclass(eq=False, slots=True)
class Entry:
    """One call of a run."""

    made: MadeCall
    answer: pb.Answer | None = None
    from_transcript: bool = False
    from_unit: bool = False  # it is a read or a write that a transactional function's unit has made
    guessed: bool = False  # by rule 3 of Repair
    read: bool = False  # the function has been given the answer
    stream: Stream | None = None  # the last on which it was sent or reported
    settled: Event = field(default_factory=Event)  # it is answered, or its attempt is over

    def may_stand(self) -> bool:
        """Reports whether the call has taken effect, or still may."""
        return self.answer is None or self.answer.kind in (pb.Answer.OK, pb.Answer.HELD)

    def may_change(self, declared: pb.Tool | None) -> bool:
        """Reports whether the call is not a read, and may stand. The answer knows better than the client's list."""
        if not self.may_stand():
            return False
        if self.answer is not None and self.answer.tool_kind:
            return self.answer.tool_kind == pb.Answer.CHANGES
        return declared.tier != "read" if declared else not self.made.tool.endswith((".get", ".find"))

    def touches(self, collection: str, declared: pb.Tool | None) -> bool:
        """Reports whether the call may use a collection's records. Only its answer says so of an unlisted tool."""
        if self.from_unit:
            return False
        if self.answer is None and declared is None and "." not in self.made.tool:
            return True
        touched = (self.answer and self.answer.collection) or collection_of(self.made.tool, declared)
        return touched in (collection, "*")

    def settle(self, answer: pb.Answer | None) -> None:
        if answer is not None:
            self.answer = answer
        self.settled.set()


@dataclass(frozen=True, slots=True)
class Seen:
    """A record's JSON, and the index of the call that read or wrote it."""

    document: Any
    index: int


def collection_of(tool: str, declared: pb.Tool | None) -> str:
    """Returns the collection that a tool is known to use, or "*" if it may use any."""
    if declared:
        return declared.collection
    return tool.rpartition(".")[0] if tool.endswith(COLLECTION_TOOLS) else ""


class Run:
    """One pass of a workflow's function."""

    def __init__(
        self, number: int = 1, last: Sequence[Entry] = (), repair: pb.Repair | None = None, guessing: bool = True
    ):
        self.number = number
        self.repair = repair or pb.Repair()
        self.calls: list[Entry] = []
        self.tools: dict[str, pb.Tool | None] = {}  # the entries of the client's list that it has gone by
        self.unchecked: list[tuple[Entry, pb.Tool | None, str]] = []  # see `late_repeat`
        self.sealed = False
        self.declined: Exception | None = None  # what `Tx.abort` raised
        self.abandoned: SluiceError | None = None  # set once a wait for an answer is cancelled: it must not commit
        self.step_counts: Counter[tuple[str, str]] = Counter()
        self.step_marks: dict[tuple[str, str], Mark] = {}  # the latest call of each name and input
        self.reused_steps: set[tuple[str, str]] = set()
        self.step_group: Any = None  # the latest: see _step_record.py
        self.given = Given()
        self.why_input_is_unsteady: Callable[[], str] = lambda: ""  # see _fingerprint.py
        self.impure_step = ""  # the name of the latest step that is not pure
        self.running_steps: list[str] = []  # by name
        self.noted_steps: list[NotedStep] = []  # for the history
        self.question_counts: Counter[str] = Counter()
        self.submissions: list[pb.SubmitRequest] = []  # which its commit makes
        self.unstarted: list[str] = []  # the tools of coroutines from `AsyncTx.call` that nothing has awaited yet
        self.unstarted_steps: list[str] = []  # likewise, the names of those from `AsyncTx.step`
        self.unawaited: list[str] = []  # likewise, those of an app's async functions
        self.enclosing_calls: dict[str, object] = {}  # the `framework_calls` within which it was started
        self.tasks: set[asyncio.Task[Any]] = set()  # those that have made a call or a step
        self.changing_tasks: set[asyncio.Task[Any]] = set()  # those that have changed something through an app
        self.losers: dict[asyncio.Task[Any], Callable[[], bool]] = {}  # and whether each has changed anything
        self.pool_jobs: dict[object, tuple[str, Callable[[], bool]]] = {}  # each one's change: see _pool_jobs.py
        self.submitters: weakref.WeakKeyDictionary[Any, Any] = weakref.WeakKeyDictionary()  # of jobs that jobs submit
        self.starting_thread = 0  # which called its function, as did this task, if any:
        self.starting_task: asyncio.Task[Any] | None = None
        self.documents: dict[str, Seen] = {}  # by resource, each record that its functions have seen
        self.before_any_call: Callable[[str], None] | None = None  # of the unit of the function that is running
        self.agents: Any = None  # what its agents have done, if it has any: see _agent.py
        self.step_records: set[Any] = set()  # of the steps whose code is running: see note_shown
        self.streams: dict[Any, Callable[[Any], None]] = {}  # see _provisional.py for these four
        self.on_withdrawal: list[Callable[[], None]] = []
        self.after_commit: list[Callable[[Any], Awaitable[None]]] = []
        self.cleanups: list[Callable[[Any], Awaitable[None]]] = []  # for when the attempt's outcome is known
        self._guessing = guessing
        self._unmatched = {i: (entry.made.tool, entry.made.arguments_json) for i, entry in enumerate(last)}
        self._diverged = False  # some call so far differs from the last run's at its index

    def next(self, repair: pb.Repair) -> "Run":
        """Returns the run that follows. After one wrong guess, the attempt's blind calls are sent.

        An invalid `put` that holds a timestamp is a new call in every run, and would be guessed to succeed for ever.
        """
        wrong = any(self.calls[change.index].guessed for change in repair.changes)
        run = Run(self.number + 1, self.calls, repair, self._guessing and not wrong)
        run.cleanups = self.cleanups
        return run

    def effects(self) -> int:
        """Counts what its commit depends on. A step during which this grows must be run again in a repair."""
        return len(self.calls) + len(self.submissions) + len(self.after_commit) + self.question_counts.total()

    def withdraw(self) -> None:
        """Tells those who have been shown its output that it is not known to commit."""
        while self.on_withdrawal:
            try:
                self.on_withdrawal.pop()()
            except Exception:
                log.exception("a stream's output could not be retracted")

    def unfinished(self) -> str | None:
        """Names work that the function left behind when it returned. Committing would keep only part of that work."""
        if tools := [entry.made.tool for entry in self.calls if not entry.read] + self.unstarted:
            return f"the answer to a call of {tools[0]} was unread"
        if self.unawaited:
            return f"a call of {self.unawaited[0]} had not been awaited"
        if self.running_steps:
            return f"step {self.running_steps[0]} was running"
        if self.unstarted_steps:
            return f"step {self.unstarted_steps[0]} had not been awaited"
        for task in self.tasks:
            # `_log_traceback` is how asyncio itself knows that an exception "was never retrieved".
            if not task.done() or getattr(task, "_log_traceback", False):
                return f"the task {task.get_name()}, which used tx, had not been awaited"
            if task.cancelled() and task in self.changing_tasks:
                return f"the task {task.get_name()} had changed something, and was cancelled before its end"
        return self.agents.unfinished() if self.agents else None

    def lost_race(self) -> SluiceError | None:
        """Finds a task or a job that has changed something, and that nothing has wanted since a wait gave up on it."""
        for name, was_given_up in list(self.pool_jobs.values()):
            if was_given_up():
                message = f"{name} was called from a thread that went on after the wait for it had been cancelled"
                return SluiceError(f"{message}: await it to its end, or let the time-out be raised", Code.INVALID)
        for task, has_changed in list(self.losers.items()):
            if has_changed():
                message = (
                    f"the task {task.get_name()} lost a race, and its changes would take effect all the same. "
                    "To limit a call's time, use asyncio.timeout. If the task is meant to take effect, await it too"
                )
                return SluiceError(message, Code.INVALID)
        return None

    def has_made(self, tool: str, arguments_json: str, before: int | None = None) -> bool:
        """Reports whether the same call has taken effect in this run, or still may."""
        made = [e.made.arguments_json for e in self.calls[:before] if e.made.tool == tool and e.may_stand()]
        bare = without_unset(arguments_json) if made else ""  # two equal models may differ in which fields were set
        return any(same_value(without_unset(each), bare) for each in made)

    def late_repeat(self) -> SluiceError | None:
        """Finds a change that was made twice by a tool which the client did not know to change anything.

        The tool was declared, or stopped being a read, after the client had connected.
        """
        for entry, declared, how_to_repeat in self.unchecked:
            call = entry.made
            if entry.may_change(declared) and self.has_made(call.tool, call.arguments_json, call.index):
                return repeat_error(call.tool, how_to_repeat)
        return None

    def add(self, tool: str, arguments_json: str, declared: pb.Tool | None) -> Entry:
        entry = Entry(MadeCall(len(self.calls), tool, arguments_json))
        self.calls.append(entry)
        if self.number > 1 and (answer := self._recall(entry, declared)):
            entry.from_transcript = True
            entry.settle(answer)
        return entry

    def shortcut(self, entry: Entry, shortcuts: Mapping[str, Shortcut], prefix: str) -> pb.Answer | None:
        """Answers the newest call, if the gateway is sure to give that answer and has nothing to fetch for it."""
        call = entry.made
        shortcut = shortcuts.get(call.tool)
        if shortcut is None or not shortcut.max_bytes:
            return None
        earlier = self.calls[:-1]

        def referable(its_prefix: str, index: int) -> bool:
            """Leaves out bufferable calls, which on some services have no result of their own."""
            if its_prefix != prefix or index >= len(earlier) or not earlier[index].may_stand():
                return False
            referenced = shortcuts.get(earlier[index].made.tool)
            return referenced is not None and referenced.tier == "irreversible"

        arguments = shortcut.accepted(call.arguments_json, referable)
        if arguments is None or any(e.answer is None for e in earlier):
            return None
        if shortcut.held:
            return _held(prefix, call.index, 0)
        if shortcut.needs_no_load:
            return _ok(0)
        last = _last_answer_on(shortcut.record(call.arguments_json), earlier, shortcuts)
        if last is None:
            return None  # the gateway may not have loaded the record, and the commit would wait for that
        if not shortcut.amount:
            return _ok(0)
        amount = arguments.get(shortcut.amount)
        for room in last.headroom:
            if room.tool == call.tool and type(amount) is int and 1 <= amount <= room.max_amount:
                return _ok(room.tag)
        return None

    def relied_on(self) -> list[pb.Tool]:
        """Lists the entries by which its functions have kept records and delayed writes, for the gateway to check."""
        if not any(entry.from_unit for entry in self.calls):
            return []
        called = {e.made.tool: self.tools.get(e.made.tool) or pb.Tool() for e in self.calls if not e.from_unit}
        return [pb.Tool(name=name, tier=tool.tier, collection=tool.collection) for name, tool in called.items()]

    def unseen_by(self, stream: Stream | None) -> list[pb.MadeCall]:
        """Lists the answered calls that a stream has not carried, which it is about to."""
        unseen = []
        for entry in self.calls:
            if entry.stream is not stream and entry.answer is not None:
                entry.stream, call, tag = stream, entry.made, entry.answer.tag
                unseen.append(
                    pb.MadeCall(index=call.index, tool=call.tool, arguments_json=call.arguments_json, tag=tag)
                )
        return unseen

    def _recall(self, entry: Entry, declared: pb.Tool | None) -> pb.Answer | None:
        """Applies the three rules of Repair in api/sluice.proto, and returns None if the call must be sent.

        Sluice checks every answer's tag at the commit, so a mistake here never makes a wrong commit.
        """
        call, prefix = entry.made, self.repair.placeholder_prefix
        index = next((i for i, last in self._unmatched.items() if last == (call.tool, call.arguments_json)), None)
        self._diverged |= index != call.index
        if index is not None:
            del self._unmatched[index]
            last = self.repair.answers[index] if index < len(self.repair.answers) else pb.Answer()
            if last.kind == pb.Answer.KIND_UNSPECIFIED:
                return None
            if not self._diverged or last.order_independent:
                return _held(prefix, call.index, last.tag, last.collection) if last.kind == pb.Answer.HELD else last
            if last.kind == pb.Answer.FAILED:
                return None  # guessing that a blind call succeeds would earn the same repair again
        if declared is None or not declared.blind or not self._guessing:
            return None
        entry.guessed = True
        return _held(prefix, call.index, 0) if declared.held else _ok(0)


def repeat_error(tool: str, how_to_repeat: str) -> SluiceError:
    message = (
        f"{tool} was called twice with the same arguments, and both calls would take effect. "
        f"If that is meant, {how_to_repeat}. To limit a call's time, use asyncio.timeout or the attempt's timeout"
    )
    return SluiceError(message, Code.INVALID)


def _last_answer_on(record: str | None, calls: Sequence[Entry], shortcuts: Mapping[str, Shortcut]) -> pb.Answer | None:
    """Returns what the last call on a record was told, unless it failed or it is unclear which call that was."""
    for entry in reversed(calls):
        shortcut = shortcuts.get(entry.made.tool)
        if shortcut is None or (shortcut.tier == "bufferable" and not shortcut.record_key):
            return None  # it may be a write to this record
        if shortcut.record_key and shortcut.record(entry.made.arguments_json) == record:
            return entry.answer if entry.answer and entry.answer.kind != pb.Answer.FAILED else None
    return None


def _ok(tag: int) -> pb.Answer:
    return pb.Answer(kind=pb.Answer.OK, value_json="null", tag=tag)


def _held(prefix: str, index: int, tag: int, collection: str = "") -> pb.Answer:
    return pb.Answer(
        kind=pb.Answer.HELD, value_json=f'"{{{{sluice:{prefix}{index}}}}}"', tag=tag, collection=collection
    )
