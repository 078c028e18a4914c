"""What one call of a function has been told, and what it has done that its error would have to take back."""

from collections.abc import Iterator
from typing import Any, Literal, NamedTuple, NoReturn

from .. import sluice_pb2 as pb
from .._errors import AbortedError, Code, SluiceError
from .._runs.assignment import digest
from .._runs.attempt import AttemptState
from .._runs.run import Entry, RecordId, Run
from .._wire.event import Event
from .._wire.style import Style
from .unsent import Unsent

# A frame keeps this many answers before it digests them, since many functions never need that.
MAX_UNCOUNTED = 64


class Reading(NamedTuple):
    """A record's JSON as some code knows it: what it read, with what it has written since."""

    document: Any
    moment: int  # later ones are higher


class Layer:
    """The effects of something that happens whole or not at all: a transactional function, `tx.all` or an agent.

    It keeps its record writes back, and they join its parent's when it returns. The workflow's own layer keeps none.
    """

    def __init__(self, parent: "Layer | None"):
        self.parent = parent
        self.kept = Unsent()
        self.written: dict[RecordId, Any] = {}  # the JSON of its last write of each, sent or not, or None to delete
        self.touched: set[str] = set()  # the collections that its tools may have changed, or "*"
        self.calls: list[tuple[Entry, pb.Tool | None]] = []  # of tools, each with its entry in the client's list
        self.has_sent = False  # a write of its own has gone to the gateway
        self.has_deferred = False  # it has left the commit something to set off, such as a submission
        self.last_turn: Event | None = None  # set when that turn is over

    def chain(self) -> Iterator["Layer"]:
        """Yields this layer, and then those around it."""
        layer: Layer | None = self
        while layer:
            yield layer
            layer = layer.parent

    def has_acted(self) -> bool:
        """Reports whether it has made a change that cannot be dropped."""
        return self.has_sent or self.has_called()

    def has_called(self) -> bool:
        """Reports whether it has made a change, other than a write of a record, that stands or still may."""
        return self.has_deferred or any(entry.may_change(listed) for entry, listed in self.calls)


class Frame:
    """One call of a workflow's function, a transactional function, a branch of `tx.all`, an agent or its tool.

    The link's lock guards all the frames and layers of a run.
    """

    def __init__(
        self, name: str, state: AttemptState, run: Run, tools: dict[str, pb.Tool], layer: Layer, caller: "Frame | None"
    ):
        self.name, self.state, self.run, self.layer, self.caller = name, state, run, layer, caller
        self.lock, self.tools = state.link.lock, tools
        self.calls_before, self.changes_before = len(run.calls), len(run.unseen_changes)  # as it began
        self.ended: Literal["", "returned", "raised"] = ""
        self.first_read: dict[RecordId, Any] = {}  # as `Reading.document`, for its own code
        self.last_read: dict[RecordId, Reading] = {}  # by its own code, or by a function that it has called
        self.lane: str = caller.lane if caller else ""  # which branch it is of each `tx.all` around it
        self._told: int = caller.told() if caller else 0
        self._uncounted: list[tuple[str, tuple[str, ...]]] = []  # the questions and answers that `_told` lacks
        self._heard: dict[str, int] = {}  # how often `_told` has each question

    def child(self, name: str, layer: Layer) -> "Frame":
        return Frame(name, self.state, self.run, self.tools, layer, self)

    def stands(self) -> bool:
        """A function's writes are dropped if any function around it raises, even later."""
        return self.ended != "raised" and (self.caller is None or self.caller.stands())

    def listed(self, tool: str) -> pb.Tool | None:
        """Returns a tool's entry in the client's list. The list may change, but a run goes by one entry throughout."""
        return self.run.tools.setdefault(tool, self.tools.get(tool))

    def hear(self, question: str, *answer: str) -> None:
        with self.lock:
            self._uncounted.append((question, answer))
            if len(self._uncounted) >= MAX_UNCOUNTED:
                self.told()

    def told(self) -> int:
        """Stands for all the answers that its code may have used.

        It is a sum, so the order in which overlapping reads are answered does not count.
        """
        with self.lock:
            for question, answer in self._uncounted:
                self._heard[question] = count = self._heard.get(question, 0) + 1
                self._told += int.from_bytes(digest(question, str(count), *answer))
            self._uncounted.clear()
            return self._told

    def learn(self, readings: dict[RecordId, Reading]) -> None:
        """Takes over what a function that it has called has read, since that may have returned the values."""
        for record, reading in readings.items():
            if record not in self.last_read or self.last_read[record].moment < reading.moment:
                self.last_read[record] = reading

    def note_change(self, what: str) -> None:
        """Keeps a change of which the gateway hears late or never, in case a model repeats a call."""
        if self.run.agents:
            self.run.unseen_changes.append((self, what))

    def defer(self) -> None:
        self.note_change("what is to follow the commit")
        for layer in self.layer.chain():
            layer.has_deferred = True

    def check(self) -> None:
        """Raises unless the function is running, and its run may still commit."""
        run, state = self.run, self.state
        if run.sealed:
            message = f"run {run.number} of workflow {state.workflow!r} has returned, and its tx has ended"
            raise SluiceError(f"{message}: use tx.all to wait for what you start", Code.SEALED)
        if run.abandoned is not None:
            self.abort(run.abandoned)
        if state.cause is not None:
            raise state.aborted()
        if run.declined is not None:
            raise run.declined
        if self.ended:
            message = (
                f"the tx of {self.name} was used after that had {self.ended}: use tx.all to wait for what you start"
            )
            if self.ended == "returned":  # so a part of its work has joined the workflow
                self.refuse(message)
            raise SluiceError(message, Code.INVALID)

    def refuse(self, message: str) -> NoReturn:
        """Ends the attempt for a broken rule, whoever catches the error."""
        self.abort(SluiceError(message, Code.INVALID))

    def decline(self, cause: SluiceError) -> NoReturn:
        """Is `abort` for what may follow from the values that the run has seen. If those are stale, it is repaired."""
        self.run.declined = self.run.declined or AbortedError(self.state.workflow, cause)
        raise self.run.declined

    def refuse_in_snapshot(self, what: str) -> None:
        if self.state.is_snapshot:
            self.refuse(
                f"{what} was called in a snapshot, which may only read: return what it needs, and call it after"
            )

    def leave_fence(self) -> None:
        """Precedes all that a fenced run may not do, and ends such a run. Its function then runs again."""
        if self.run.unfenced:
            self.run.left_fence = True
            self.decline(SluiceError("this run has a value that is not committed yet, so it is run again"))

    def abort(self, cause: SluiceError) -> NoReturn:
        self.leave_fence()
        with self.lock:
            self.state.cancel(cause)
        raise self.state.aborted()

    def abandon(self, what: str) -> None:
        """Follows a wait that was cancelled. The code cannot know what happened, so it may neither go on nor commit.

        The attempt is not aborted yet, since a TaskGroup cancels its other reads before it raises the real cause.
        """
        self.run.abandoned = self.run.abandoned or SluiceError(f"{what} was abandoned")

    async def take_turn(self, style: Style) -> Event:
        """Waits for the functions and record writes that have come first to its layer. Set the result to end the turn.

        Two functions that each read a record, and then wrote it, would lose an update within one workflow.
        """
        turn = Event()
        with self.lock:
            before, self.layer.last_turn = self.layer.last_turn, turn
        if before and not before.is_set:
            try:
                await style.wait(before)
                self.check()
            except BaseException:
                before.on(turn.set)
                raise
        return turn
