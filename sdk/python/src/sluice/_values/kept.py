"""Keeps the stored JSON of the parts that a write has not changed.

A program appends to a list that it has read. Its type has made a `datetime` of each old item's time, which lacks the
nanoseconds that a Go worker wrote.
"""

from collections import defaultdict, deque
from typing import Any

from .json import encode


def with_stored_parts(written: Any, stored: Any, known: Any) -> Any:
    """Puts the stored spelling for each single value that is written as it was read. `known` is what was read."""
    if isinstance(written, list):
        return _items(written, stored, known) if isinstance(stored, list) and isinstance(known, list) else written
    if not isinstance(written, dict):
        return stored if encode(written) == encode(known) else written
    if not (isinstance(stored, dict) and isinstance(known, dict)):
        return written
    shared = written.keys() & stored.keys() & known.keys()
    return written | {name: with_stored_parts(written[name], stored[name], known[name]) for name in shared}


def _items(written: list[Any], stored: list[Any], known: list[Any]) -> list[Any]:
    """An unchanged item is found wherever it has moved. One that has changed is known only by its place."""
    places: dict[str, deque[int]] = defaultdict(deque)
    for index, item in enumerate(known[: len(stored)]):
        places[encode(item)].append(index)
    origins = [place.popleft() if (place := places[encode(item)]) else None for item in written]
    free = {index for place in places.values() for index in place}
    origins = [index if origin is None and index in free else origin for index, origin in enumerate(origins)]
    return [
        item if origin is None else with_stored_parts(item, stored[origin], known[origin])
        for item, origin in zip(written, origins, strict=True)
    ]
