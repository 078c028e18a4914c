"""Keeps the stored JSON of the parts that a write has not changed.

A program appends to a list that it has read. Its type has made a `datetime` of each old item's time, which lacks the
nanoseconds that a Go worker wrote.
"""

from collections import Counter, defaultdict, deque
from typing import Any

from .json import encode


def with_stored_parts(written: Any, stored: Any, known: Any) -> Any:
    """Puts the stored JSON for each list, object and item that is written wholly as it was read, which is `known`.

    One that has changed cannot be told from a new one in its place, so its single values are written as they are given.
    """
    if isinstance(written, list) and isinstance(stored, list) and isinstance(known, list):
        return _items(written, stored, known) if len(stored) == len(known) else written
    if not (isinstance(written, dict) and isinstance(stored, dict) and isinstance(known, dict)):
        return written
    if encode(written) == encode(known):
        return _as_stored(written, stored)
    if not (_holds(written, known) or _holds(known, written)):
        return written
    shared = written.keys() & stored.keys() & known.keys()
    return written | {name: with_stored_parts(written[name], stored[name], known[name]) for name in shared}


def _as_stored(written: Any, stored: Any) -> Any:
    """Takes two values that read alike. A member that only the written one has, such as a default, is written."""
    if isinstance(written, dict) and isinstance(stored, dict):
        return written | {name: _as_stored(written.get(name), member) for name, member in stored.items()}
    if isinstance(written, list) and isinstance(stored, list) and len(written) == len(stored):
        return list(map(_as_stored, written, stored))
    return stored


def _holds(whole: Any, part: Any) -> bool:
    """Reports whether two values differ only by members and items that the first has in addition."""
    if isinstance(whole, dict) and isinstance(part, dict):
        return all(name in whole and _holds(whole[name], member) for name, member in part.items())
    if isinstance(whole, list) and isinstance(part, list):
        return set(map(encode, part)) <= set(map(encode, whole))
    return encode(whole) == encode(part)


def _items(written: list[Any], stored: list[Any], known: list[Any]) -> list[Any]:
    """An unchanged item is found wherever it has moved, unless it could be any of several that only read alike."""
    texts, read = list(map(encode, written)), list(map(encode, known))
    if texts[: len(read)] == read:
        return list(map(_as_stored, written, stored)) + written[len(read) :]
    if texts[-len(read) :] == read:
        return written[: -len(read)] + list(map(_as_stored, written[-len(read) :], stored))
    alike: dict[str, deque[Any]] = defaultdict(deque)
    for text, item in zip(read, stored, strict=True):
        alike[text].append(item)
    counts = Counter(texts)
    origins = {text: items for text, items in alike.items() if _is_certain(items, counts[text])}
    return [
        _as_stored(item, origins[text].popleft()) if text in origins else item
        for text, item in zip(texts, written, strict=True)
    ]


def _is_certain(origins: deque[Any], written: int) -> bool:
    return written == len(origins) or (written < len(origins) and len(set(map(encode, origins))) == 1)
