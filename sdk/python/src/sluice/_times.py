"""A `datetime` has no nanoseconds. So a stored time that this worker has not changed keeps its stored text."""

import re
from collections import defaultdict, deque
from typing import Any

from ._json import encode

_NANOSECONDS = re.compile(r"(.*\d\d:\d\d:\d\d\.\d{6})0*[1-9]\d*(Z|[+-]\d\d:\d\d|)")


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
    return stored if new == known and _says_more(stored, known) else new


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
        elif _says_more(stored, known):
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


def _says_more(stored: Any, known: Any) -> bool:
    """Reports whether a stored text is the time that was loaded from it, with digits that loading has cut off."""
    parts = _NANOSECONDS.fullmatch(stored) if isinstance(stored, str) else None
    if not parts or not isinstance(known, str):
        return False
    return _respelled(parts[1] + parts[2]) == _respelled(known)


def _respelled(time: str) -> str:
    return time.replace(" ", "T").replace(".000000", "").replace("+00:00", "Z")
