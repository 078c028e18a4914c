"""What one call of a tool has changed."""

from collections.abc import Iterable, Iterator
from typing import Any

from .. import sluice_pb2 as pb
from .._runs.run import RecordId
from .._tx.documents import as_it_is
from .._tx.frame import Frame
from .._values.json import encode, same_value
from .._wire.style import Style


class Effects:
    def __init__(self, frames: Iterable[Frame] = ()):
        self.frames = list(frames)  # of the functions that did the work

    def _standing(self) -> list[Frame]:
        """A function's writes are dropped if any function around it raises, even later."""
        return [frame for frame in self.frames if all(own.ended != "raised" for own in _with_callers(frame))]

    def stand(self) -> bool:
        return any(frame.layer.written or frame.layer.has_called() for frame in self._standing())

    def only_writes(self) -> bool:
        return not any(frame.layer.has_called() for frame in self._standing())

    def _written(self) -> dict[RecordId, Any]:
        return {record: document for frame in self._standing() for record, document in frame.layer.written.items()}

    def _finds_any(self, documents: dict[RecordId, Any]) -> bool:
        searches = [search for frame in self._standing() for search in frame.layer.searches]
        return any(finds(record, document) for finds in searches for record, document in documents.items())

    def _read(self) -> dict[RecordId, Any]:
        return {record: document for frame in self._standing() for record, document in frame.layer.read.items()}

    def skipped_before(self, later: "Effects", after_calls: int) -> pb.SkippedRepeat | None:
        """Describes a repeat of the call to the gateway, unless nothing can have changed its tools' resources."""
        calls = [entry.made.index for frame in self._standing() for entry, _ in frame.layer.calls]
        written = ["/".join(record) for record in later._written()]
        if not calls or (max(calls) + 1 == after_calls and not written):
            return None
        return pb.SkippedRepeat(calls=sorted(set(calls)), after_calls=after_calls, written=written)

    async def overwritten(self, reader: Frame, style: Style) -> bool:
        """Reports whether a record that the call wrote now holds something else."""
        return await _differ(reader, style, self._written())

    async def outdated(self, reader: Frame, style: Style, later: "Effects") -> bool:
        """Reports whether the call would now read something else, other than its own writes."""
        return self._finds_any(later._written()) or await _differ(reader, style, self._read() | self._written())

    def adds_to(self, first: "Effects") -> bool:
        """Reports whether a second run has written a record that the first did not, such as one with a new id."""
        return not self._written().keys() <= first._written().keys()

    def builds_on(self, other: "Effects") -> bool:
        """Reports whether a second run would read something that the other has written."""
        written = other._written()
        return bool(written.keys() & self._read().keys()) or self._finds_any(written)


async def _differ(reader: Frame, style: Style, documents: dict[RecordId, Any]) -> bool:
    for record, document in documents.items():
        if not same_value(encode(document), encode(await as_it_is(reader, style, record))):
            return True
    return False


def _with_callers(frame: Frame | None) -> Iterator[Frame]:
    while frame:
        yield frame
        frame = frame.caller
