"""The record writes that a function keeps back until it returns."""

from collections.abc import Iterable
from typing import Any

from .._runs.run import RecordId

MAX_EXACT_WRITES = 32  # so that a loop which updates a running total stays within max_calls

Writes = list[tuple[RecordId, Any]]
"""Each has its record's JSON, or None to delete. The oldest comes first."""


class Unsent:
    def __init__(self) -> None:
        self.documents: dict[RecordId, Any] = {}  # the last write of each record
        self._writes: Writes = []

    def add(self, writes: Iterable[tuple[RecordId, Any]]) -> None:
        for record, document in writes:
            self.documents[record] = document
            self._writes.append((record, document))

    def take(self, collection: str = "*") -> Writes:
        """Removes and returns the writes to a collection."""
        taken = [write for write in self._writes if collection in (write[0][0], "*")]
        for record, _ in taken:
            self.documents.pop(record, None)
        self._writes = [write for write in self._writes if write[0] in self.documents]
        return taken


def needed(writes: Writes, in_database: bool) -> Writes:
    """Leaves out the writes that later ones make needless. In a database, a foreign key needs more than the last:

        a function sets a line, and then a new order     it moves the line there     that must not come before the order

    So there a put replaces only a put that comes right before it. Beyond `MAX_EXACT_WRITES`, it also replaces one
    that is not its record's first since any delete.
    """
    if not in_database:
        return list(dict(writes).items())
    kept = dict(enumerate(writes))
    puts: dict[RecordId, list[int]] = {}  # the places of each record's kept puts since any delete
    for place, (record, document) in enumerate(writes):
        if document is None:
            puts.clear()
            continue
        own = puts.setdefault(record, [])
        if own[-1:] == [place - 1] or (len(own) > 1 and place >= MAX_EXACT_WRITES):
            del kept[own.pop()]
        own.append(place)
    return list(kept.values())
