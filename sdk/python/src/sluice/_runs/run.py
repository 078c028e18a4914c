"""The calls of one run, and how a repair answers them from the last run's."""

from collections import Counter
from collections.abc import Awaitable, Callable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any

from .. import sluice_pb2 as pb
from .._errors import Code, SluiceError
from .._types import Placeholder
from .._values.json import Compared
from .._wire.event import Event
from .._wire.link import log
from .._wire.shortcut import Shortcut
from .._wire.stream import Stream
from .history import NotedStep

RecordId = tuple[str, str]  # a collection and a key
RunMessage = pb.CallRequest | pb.Note | pb.CommitRequest

COLLECTION_TOOLS = (".get", ".find", ".put", ".delete")  # no list has them, and a repeat of one doubles nothing


@dataclass(slots=True)
class MadeCall:
    """The fields of a `pb.MadeCall`. They are read often, which is slow in a message, and most calls never need one."""

    index: int
    tool: str
    arguments_json: str
    unset_json: str
    _arguments: Compared | None = field(default=None, compare=False, repr=False)

    def arguments(self) -> Compared:
        self._arguments = self._arguments or Compared(self.arguments_json)
        return self._arguments

    def identity(self) -> tuple[str, str, str]:
        return self.tool, self.arguments_json, self.unset_json

    def fill(self, message: pb.MadeCall | pb.CallRequest) -> None:
        message.index, message.tool, message.arguments_json = self.index, self.tool, self.arguments_json
        if self.unset_json:
            message.unset_json = self.unset_json


@dataclass(eq=False, slots=True)
class Entry:
    """One call of a run."""

    made: MadeCall
    answer: pb.Answer | None = None
    from_transcript: bool = False
    by_records: bool = False  # `Records` has made it, and knows what it does
    guessed: bool = False  # by rule 3 of Repair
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
        self.editions: Sequence[int] = ()  # of its last answer from a gateway
        self.tools: dict[str, pb.Tool | None] = {}  # the entries of the client's list that it has gone by
        self.unchecked: list[tuple[Entry, pb.Tool | None, str]] = []  # see `late_repeat`
        self.sealed = False
        self.declined: Exception | None = None  # ends the attempt, unless what the run has seen is stale
        self.abandoned: SluiceError | None = None  # set once a wait for an answer is cancelled: it must not commit
        self.step_counts: dict[bytes, int] = {}  # see `Step` for these two
        self.failed_steps: dict[bytes, list[int]] = {}
        self.noted_steps: list[NotedStep] = []  # for the history
        self.question_counts: Counter[str] = Counter()
        self.submissions: list[pb.SubmitRequest] = []  # which its commit makes
        self.saw_refusal = False  # as in CommitRequest
        self.documents: dict[RecordId, Seen] = {}  # each record that it has read or sent
        self.unseen: set[str] = set()  # as in CommitRequest
        self.skipped: list[pb.SkippedRepeat] = []  # likewise
        self.explained: list[Placeholder] = []  # to its models
        self.agents: Any = None  # what its agents have done, if it has any
        # Since its first agent began, each write of a record and all else that it may keep back, by its frame.
        self.unseen_changes: list[tuple[Any, str]] = []
        self.streams: dict[Any, Any] = {}  # see _tx/provisional.py for these four
        self.on_withdrawal: list[Callable[[], None]] = []
        self.after_commit: list[Callable[[Any], Awaitable[None]]] = []
        self.cleanups: list[Callable[[Any], Awaitable[None]]] = []  # for when the attempt's outcome is known
        self.unfenced: Run | None = None  # the last run that was not fenced, if this one is: see Fence in sluice.proto
        self.left_fence = False
        self._guessing = guessing
        self._unmatched = {i: entry.made.identity() for i, entry in enumerate(last)}
        self._diverged = False  # some call so far differs from the last run's at its index

    def next(self, repair: pb.Repair) -> "Run":
        """Returns the run that follows. After one wrong guess, the attempt's blind calls are sent.

        An invalid `put` that holds a timestamp is a new call in every run, and would be guessed to succeed for ever.
        """
        last = self.unfenced or self  # a fenced run is forgotten
        wrong = any(last.calls[change.index].guessed for change in repair.changes)
        run = Run(self.number + 1, last.calls, repair, last._guessing and not wrong)
        run.cleanups, run.unfenced = self.cleanups, last if repair.pending else None
        return run

    def fence(self) -> pb.Fence:
        """Returns what its commit says. An agent or a stream would leave any fence."""
        if self.unfenced:
            return pb.FENCE_LEFT if self.left_fence else pb.FENCE_KEPT
        chains = any(entry.answer is not None and entry.answer.chains for entry in self.calls)
        return pb.FENCE_OFFERED if chains and not self.agents and not self.streams else pb.FENCE_UNSPECIFIED

    def withdraw(self) -> None:
        """Tells those who have been shown its output that it is not known to commit."""
        while self.on_withdrawal:
            try:
                self.on_withdrawal.pop()()
            except Exception:
                log.exception("a stream's output could not be retracted")

    def may_have_changed(self, collection: str, after: int) -> bool:
        """Reports whether a tool may have changed a collection's records since the call with some index."""
        later = ((entry, self.tools.get(entry.made.tool)) for entry in self.calls[after + 1 :] if not entry.by_records)
        return any(entry.touches(collection, listed) and entry.may_change(listed) for entry, listed in later)

    def has_made(self, tool: str, arguments_json: str, before: int | None = None) -> bool:
        """Reports whether the same call has taken effect in this run, or still may."""
        asked = Compared(arguments_json)
        made = [e.made for e in self.calls[:before] if e.made.tool == tool and e.may_stand()]
        return any(each.arguments().same_value(asked) for each in made)

    def late_repeat(self) -> SluiceError | None:
        """Finds a change that was made twice by a tool which the client did not know to change anything.

        The tool was declared, or stopped being a read, after the client had connected.
        """
        for entry, declared, how_to_repeat in self.unchecked:
            call = entry.made
            if entry.may_change(declared) and self.has_made(call.tool, call.arguments_json, call.index):
                return repeat_error(call.tool, how_to_repeat)
        return None

    def add(self, tool: str, arguments_json: str, unset_json: str, declared: pb.Tool | None) -> Entry:
        entry = Entry(MadeCall(len(self.calls), tool, arguments_json, unset_json))
        self.calls.append(entry)
        if self.number > 1 and (answer := self._recall(entry, declared)):
            entry.from_transcript = True
            entry.settle(answer)
        return entry

    def take_offers(self, entry: Entry, answer: pb.Answer) -> None:
        """Keeps what a gateway's answer says of later writes to tables."""
        if self.calls and entry is self.calls[-1]:
            self.editions = answer.editions
        if entry.stream is not None and answer.HasField("shortcut"):
            tool = entry.made.tool
            entry.stream.offers[tool] = Shortcut(pb.Tool(name=tool), answer.shortcut)

    def shortcut(self, entry: Entry, stream: Stream, prefix: str) -> pb.Answer | None:
        """Answers the newest call, if the gateway is sure to give that answer and has nothing to fetch for it."""
        call, shortcuts = entry.made, stream.shortcuts
        shortcut = stream.offers.get(call.tool)
        if shortcut is None or shortcut.edition not in self.editions:
            shortcut = shortcuts.get(call.tool)
        if shortcut is None or not shortcut.max_bytes:
            return None
        earlier, last = self.calls[:-1], None
        if not shortcut.held and not shortcut.needs_no_load:
            last = _last_answer_on(shortcut.record(call.arguments_json), earlier, shortcuts)
            if last is None:
                return None  # the gateway may not have loaded the record, and the commit would wait for that
            if shortcut.edition and not last.value_json.startswith("{"):
                return None  # the put may be unable to make its row

        arguments = shortcut.accepted(call.arguments_json)
        if arguments is None or any(e.answer is None for e in earlier):
            return None
        if shortcut.held:
            return _held(prefix, call.index, 0)
        if last is None or not shortcut.amount:
            return _ok(0)
        amount = arguments.get(shortcut.amount)
        for room in last.headroom:
            applies = room.tool == call.tool and (not room.edition or room.edition in self.editions)
            if applies and type(amount) is int and 1 <= amount <= room.max_amount:
                return _ok(room.tag)
        return None

    def relied_on(self) -> list[pb.Tool]:
        """Lists the entries by which its functions have kept records and delayed writes, for the gateway to check."""
        if not any(entry.by_records for entry in self.calls):
            return []
        called = {e.made.tool: self.tools.get(e.made.tool) or pb.Tool() for e in self.calls if not e.by_records}
        return [pb.Tool(name=name, tier=tool.tier, collection=tool.collection) for name, tool in called.items()]

    def report_in(self, message: RunMessage, stream: Stream | None) -> None:
        """Gives a message the run's number, and the answered calls that the message's stream has not carried."""
        message.run = self.number
        for entry in self.calls:
            if entry.stream is not stream and entry.answer is not None:
                entry.stream = stream
                entry.made.fill(message.made.add(tag=entry.answer.tag))

    def _recall(self, entry: Entry, declared: pb.Tool | None) -> pb.Answer | None:
        """Applies the three rules of Repair in api/sluice.proto, and returns None if the call must be sent.

        Sluice checks every answer's tag at the commit, so a mistake here never makes a wrong commit.
        """
        call, identity, prefix = entry.made, entry.made.identity(), self.repair.placeholder_prefix
        index = next((i for i, last in self._unmatched.items() if last == identity), None)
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
        f"If that is meant, {how_to_repeat}"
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
