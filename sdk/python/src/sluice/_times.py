"""A stored time that this worker has not changed keeps its stored text, and so does a UUID or a decimal number.

A `datetime` has no nanoseconds. And a search compares texts, so TypeScript's for "10:00:00.000Z" misses "10:00:00Z".
A field that is a string is not treated so, whatever its text looks like: "+47" and "47" are two strings.
"""

import contextlib
import re
from collections import defaultdict, deque
from collections.abc import Mapping
from datetime import date, datetime, time, timedelta
from decimal import Decimal
from typing import Any
from uuid import UUID

import pydantic

from ._json import encode
from ._parts import members

SPELLED = (date, time, timedelta, UUID, Decimal)  # the types of which one value has many texts

_ZONE = re.compile(r":\d\d(\.\d+)?(Z|[+-]\d\d:\d\d)$")
_NANOSECONDS = re.compile(r":\d\d\.\d{6}0*[1-9]")
_PARSERS = [pydantic.TypeAdapter[Any](kind).validate_python for kind in (Decimal, datetime, time, timedelta, UUID)]


class _Spelling(str):
    """The text of a value that has one of the `SPELLED` types."""


def mark_times(loaded: Any, known: Any) -> Any:
    """Returns a value's JSON, in which `keep_times` can tell the text of a time from a string."""
    loaded = loaded.root if isinstance(loaded, pydantic.RootModel) else loaded
    if not isinstance(known, dict | list):
        return _Spelling(known) if isinstance(known, str) and isinstance(loaded, SPELLED) else known
    own = dict(members(loaded))
    if isinstance(known, list):
        if isinstance(loaded, set | frozenset):  # whose order is another, so all its items must be of one type
            own = dict(enumerate(loaded)) if len({*map(type, loaded)}) == 1 else {}
        return [mark_times(own.get(index), item) for index, item in enumerate(known)]
    if isinstance(loaded, Mapping) and len(loaded) == len(known) and own.keys() != known.keys():
        own = dict(zip(known, loaded.values(), strict=True))  # JSON spells its keys in another way
    return {name: mark_times(own.get(name), member) for name, member in known.items()}


def is_searchable(stored: Any, known: Any) -> bool:
    """Reports whether `find` takes the value that was loaded from a stored one. It refuses a time with a zone."""
    return not _ZONE.search(str(known)) and not _NANOSECONDS.search(str(stored))


def keep_times(stored: Any, known: Any, new: Any) -> Any:
    """Returns a record's new JSON, with each unchanged time as it was. `known` is what the type made of `stored`."""
    if stored == known:
        return new
    if isinstance(stored, dict) and isinstance(known, dict) and isinstance(new, dict):
        return {name: keep_times(stored.get(name), known.get(name), member) for name, member in new.items()}
    if isinstance(stored, list) and isinstance(known, list) and isinstance(new, list):
        if new[: len(stored)] == stored:  # as `keep_unknown` leaves it
            return new
        return _keep_in_list(list(zip(stored, known, strict=False)), new)
    return stored if new == known and _is_respelled(stored, known) else new


def _keep_in_list(pairs: list[tuple[Any, Any]], new: list[Any]) -> list[Any]:
    """Items may have moved. An unchanged one is found by its value, and a changed one's times among the other items."""
    places: dict[str, deque[int]] = defaultdict(deque)
    spellings: dict[tuple[str, str], deque[Any]] = defaultdict(deque)
    for index, (_, known) in enumerate(pairs):
        places[encode(known)].append(index)
    found = [queue.popleft() if (queue := places[encode(item)]) else None for item in new]

    def note(stored: Any, known: Any, path: str) -> None:
        if isinstance(stored, list) and isinstance(known, list):
            for was, read in zip(stored, known, strict=False):
                note(was, read, path)
        elif isinstance(stored, dict) and isinstance(known, dict):
            for name, member in known.items():
                note(stored.get(name), member, f"{path}.{name}")
        elif _is_respelled(stored, known):
            spellings[path, known].append(stored)

    def respell(value: Any, path: str) -> Any:
        if isinstance(value, list):
            return [respell(item, path) for item in value]
        if isinstance(value, dict):
            return {name: respell(member, f"{path}.{name}") for name, member in value.items()}
        return queue.popleft() if isinstance(value, str) and (queue := spellings.get((path, value))) else value

    for index in sorted(index for queue in places.values() for index in queue):
        note(*pairs[index], "")
    return [respell(item, "") if i is None else keep_times(*pairs[i], item) for i, item in zip(found, new, strict=True)]


def _is_respelled(stored: Any, known: Any) -> bool:
    """Reports whether a type has only spelled a stored value in its own way, and has not put another in its place."""
    if not isinstance(known, str) or stored == known or type(stored) not in (str, int, float, Decimal):
        return False
    if not isinstance(known, _Spelling) and not _NANOSECONDS.search(str(stored)):  # those digits would be lost
        return False
    for parse in _PARSERS:
        with contextlib.suppress(ValueError):
            was, read = parse(stored), parse(str(known))
            if isinstance(was, datetime) and not (was.tzinfo and read.tzinfo):  # as when a date is read from midnight
                was, read = was.replace(tzinfo=None), read.replace(tzinfo=None)
            return bool(was == read)
    return False
