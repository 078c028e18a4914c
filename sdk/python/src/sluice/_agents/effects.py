"""What one call of a tool has changed."""

from collections import defaultdict
from collections.abc import Callable, Iterable
from functools import reduce
from typing import Any

from .._runs.run import RecordId
from .._tx.documents import Search
from .._tx.frame import Frame, Write
from .._values.json import encode, same_value


class Effects:
    def __init__(self, frames: Iterable[Frame] = ()):
        self.frames = list(frames)  # of the functions that did the work
        # The JSON of each record that it used and its tools then changed, if those were read when it ended.
        self.left_by_tools: dict[RecordId, Any] | None = None

    def _standing(self) -> list[Frame]:
        return [frame for frame in self.frames if frame.stands()]

    def stand(self) -> bool:
        return any(frame.layer.written or frame.layer.has_called() for frame in self._standing())

    def written(self) -> dict[RecordId, Any]:
        return {record: document for frame in self._standing() for record, document in frame.layer.written.items()}

    def read(self) -> dict[RecordId, Any]:
        return {record: document for frame in self._standing() for record, document in frame.layer.read.items()}

    def searches(self) -> list[tuple[str, Search]]:
        return [search for frame in self._standing() for search in frame.layer.searches]

    def calls(self) -> list[int]:
        """Lists the indexes of its calls of tools, whatever came of them."""
        return sorted({entry.made.index for frame in self._standing() for entry, _ in frame.layer.calls})

    def tools_may_have_changed(self, collection: str) -> bool:
        calls = (call for frame in self._standing() for call in frame.layer.calls)
        return any(entry.touches(collection, listed) and entry.may_change(listed) for entry, listed in calls)

    def left_unknown(self) -> list[RecordId]:
        """Lists the records that it used, of which nobody has seen what its tools made."""
        used = self.read() | self.written() if self.left_by_tools is None else {}
        changed = set(filter(self.tools_may_have_changed, {collection for collection, _ in used}))
        return [record for record in used if record[0] in changed]

    def _tools_may_have_read(self, collection: str) -> bool:
        calls = (call for frame in self._standing() for call in frame.layer.calls)
        return any(entry.touches(collection, listed) for entry, listed in calls)

    def _finds(self, record: RecordId, document: Any) -> bool:
        return any(name == record[0] and search.matches(record[1], document) for name, search in self.searches())

    def _writes(self) -> dict[RecordId, list[Write]]:
        writes = defaultdict(list)
        for frame in self._standing():
            for write in frame.run.writes:
                if write.frame.stands() and frame.layer in write.frame.layer.chain():
                    writes[write.record].append(write)
        return writes

    def test_of_records(self) -> Callable[[RecordId, Any], bool]:
        """Returns a test of whether a record with some JSON is as the call left it, in all that the call has used."""
        read, written, writes = self.read(), self.written(), self._writes()

        def is_as_left(record: RecordId, document: Any) -> bool:
            if self.left_by_tools and record in self.left_by_tools:
                left = self.left_by_tools[record]
            elif record in read:
                left = written.get(record, read[record])
            elif record in writes:
                left = reduce(lambda before, write: write.applied_to(before), writes[record], document)
            else:
                return not self._finds(record, document)
            return same_value(encode(left), encode(document))

        return is_as_left

    def is_idempotent(self) -> bool:
        """Reports whether it has only written records that it did not read. A deposit would be made twice."""
        if any(frame.layer.has_called() for frame in self._standing()):
            return False
        read, written = self.read(), self.written()
        if any(map(self._tools_may_have_read, {collection for collection, _ in written})):
            return False
        return not any(record in read or self._finds(record, document) for record, document in written.items())

    def adds_to(self, first: "Effects") -> bool:
        """Reports whether a second run has written a record that the first did not, such as one with a new id."""
        return not self.written().keys() <= first.written().keys()
