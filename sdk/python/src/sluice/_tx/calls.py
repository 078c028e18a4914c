"""A call of a tool, from its place in the run to its answer, and the record writes that go ahead of it."""

from collections.abc import Callable
from typing import Any, NamedTuple

from .. import sluice_pb2 as pb
from .._errors import CallError, RefusedError, from_wire
from .._runs.run import COLLECTION_TOOLS, Entry, Seen, collection_of, repeat_error
from .._types import Placeholder
from .._values.json import Verbatim, decode, encode
from .._wire.style import Style
from .frame import Frame
from .unsent import Writes, needed


class Asked(NamedTuple):
    """A call that is about to be made."""

    tool: str
    arguments_json: str
    unset_json: str
    repeat: bool
    how_to_repeat: str


def only_reads(frame: Frame, tool: str) -> bool:
    listed = frame.listed(tool)
    return listed.tier == "read" if listed else tool.endswith((".get", ".find"))


class ToolCall:
    """One call that a function makes."""

    def __init__(self, frame: Frame, asked: Asked):
        f"{asked.tool}{asked.arguments_json}".encode()  # bad Unicode must fail here: a call that is not sent never ends
        self._frame, self._asked, self._listed = frame, asked, frame.listed(asked.tool)
        self._collection = collection_of(asked.tool, self._listed)
        self.only_reads = only_reads(frame, asked.tool)
        self._writes: list[Entry] = []  # that went ahead of it
        self.entry: Entry | None = None

    def send_unless_it_must_wait(self) -> None:
        with self._frame.lock:
            turn = self._frame.layer.last_turn
            if not self._collection or turn is None or turn.is_set:
                self._send()

    async def result(self, style: Style, load: Callable[[str], Any] = decode) -> Any:
        frame, tool, arguments_json = self._frame, self._asked.tool, self._asked.arguments_json
        if self.entry is None:
            self.send_unless_it_must_wait()
        if self.entry is None:  # or it could come between another function's read of a record and its write
            turn = await frame.take_turn(style)
            try:
                with frame.lock:
                    self._send()
            finally:
                turn.set()
        assert self.entry is not None
        if self._writes:
            await confirm_writes(frame, self._writes, style)
        answer = await answer_to(frame, self.entry, style)
        frame.hear(tool + arguments_json, f"{answer.kind} {answer.status} {answer.error.message}", answer.value_json)
        try:
            return value_of(tool, answer, load)
        except (RefusedError, CallError):
            raise
        except Exception as error:  # the call may have taken effect, so the workflow must not go on without it
            frame.refuse(f"the result of {tool} does not fit its type hint: {error}")

    def _send(self) -> None:
        frame, run, listed = self._frame, self._frame.run, self._listed
        tool, arguments_json, unset_json, repeat, how_to_repeat = self._asked
        frame.check()
        known_to_change = listed is not None and listed.tier != "read"
        repeat = repeat or (listed is not None and listed.repeat)
        if known_to_change and not repeat and run.has_made(tool, arguments_json):
            frame.decline(repeat_error(tool, how_to_repeat))
        if self._collection:
            self._writes = send_writes(frame, self._collection)
        self.entry = entry = _add(frame, tool, arguments_json, unset_json)
        if not (known_to_change or repeat or tool.endswith(COLLECTION_TOOLS)):
            run.unchecked.append((entry, listed, how_to_repeat))
        for layer in frame.layer.chain():
            layer.calls.append((entry, listed))
            if self._collection and not self.only_reads:
                layer.touched.add(self._collection)


def _add(frame: Frame, tool: str, arguments_json: str, unset_json: str = "") -> Entry:
    entry = frame.run.add(tool, arguments_json, unset_json, frame.listed(tool))
    if entry.answer is None and not frame.state.take_shortcut(entry):
        frame.state.advance()
    return entry


def call_for_records(frame: Frame, tool: str, arguments: dict[str, Any]) -> Entry:
    """Starts a call of one of a collection's own tools."""
    arguments_json = encode(arguments).encode().decode()
    with frame.lock:
        frame.check()
        entry = _add(frame, tool, arguments_json)
        entry.by_records = True
    return entry


def send_writes(frame: Frame, collection: str = "*") -> list[Entry]:
    """Sends the writes to a collection that a function and its callers have kept. They can then not be dropped."""
    with frame.lock:
        writes: Writes = []
        for layer in frame.layer.chain():
            writes = layer.kept.take(collection) + writes
            layer.has_sent |= bool(writes)
        entries = []
        for (name, key), document in needed(writes, frame.state.link.records_in_database):
            if document is None:
                entries.append(call_for_records(frame, f"{name}.delete", {"key": key}))
            else:
                entries.append(call_for_records(frame, f"{name}.put", {"key": key, "value": in_order(document)}))
            frame.run.documents[name, key] = Seen(document, entries[-1].made.index)
        return entries


def in_order(document: Any) -> Verbatim:
    return Verbatim(encode(document, ordered=True))


async def confirm_writes(frame: Frame, writes: list[Entry], style: Style, *, alone: bool = False) -> None:
    """Raises if a write has failed. That ends the workflow too, unless nothing of the writer's work stands.

    `alone` says that these writes are all of that work.
    """
    answers = [await answer_to(frame, entry, style) for entry in writes]
    try:
        for entry, answer in zip(writes, answers, strict=True):
            value_of(entry.made.tool, answer)
    except (CallError, RefusedError) as error:
        run, indexes = frame.run, {entry.made.index for entry in writes}
        with frame.lock:
            run.documents = {record: seen for record, seen in run.documents.items() if seen.index not in indexes}
            if not alone or any(entry.may_stand() for entry in writes):
                run.declined = run.declined or error
        raise


async def answer_to(frame: Frame, entry: Entry, style: Style) -> pb.Answer:
    try:
        await style.wait(entry.settled)
    except BaseException:
        frame.abandon(f"a call of {entry.made.tool}")
        raise
    if entry.answer is None:
        raise frame.state.aborted()
    if entry.answer.kind == pb.Answer.FAILED:
        frame.leave_fence()
    if entry.answer.lost:
        frame.refuse(f"{entry.made.tool} has taken effect, but {entry.answer.lost}")
    return entry.answer


def value_of(tool: str, answer: pb.Answer, load: Callable[[str], Any] = decode) -> Any:
    if answer.kind == pb.Answer.OK:
        return load(answer.value_json)
    if answer.kind == pb.Answer.HELD:
        return Placeholder(decode(answer.value_json))
    if answer.kind == pb.Answer.REFUSED:
        raise RefusedError(tool, answer.error.message, answer.status or None, decode(answer.value_json))
    raise CallError(tool, from_wire(answer.error))
