"""The objects that a step's result shares with its arguments, or with the records of a transactional function.

A model picks one of the free drivers, and the function marks that driver as busy. If a repair were given a copy, the
mark would go to the copy, and the workflow would commit with the driver still free.
"""

import copy
from collections import deque
from collections.abc import MutableMapping
from typing import Any, NamedTuple

from ._assignment import StepCodec
from ._json import decode, encode
from ._parts import Path, has_fields, parts
from ._signature import plain
from ._values import difference

_MARK, _RESULT = '{"$shared":', ',"$result":'


class Kept(NamedTuple):
    """A copy of a step's result."""

    value: Any
    links: list[tuple[Path, Path]]  # each shared object's place in the result, and among the run's objects

    def originals(self, objects: Any) -> dict[int, Any] | None:
        """Returns this run's object for the id of each copy, or None if one of them is missing or has changed."""
        if not self.links:
            return {}
        copies, live = dict(parts(self.value)), dict(parts(objects))
        if any(a not in copies or b not in live or difference(live[b], copies[a], "", plain) for a, b in self.links):
            return None
        return {id(copies[ours]): live[theirs] for ours, theirs in self.links}


def links_of(result: Any, objects: Any) -> list[tuple[Path, Path]]:
    mutable = [(path, part) for path, part in parts(result) if _is_mutable(part)]
    places = {id(part): path for path, part in reversed(list(parts(objects)))} if mutable else {}
    links: dict[Path, Path] = {}
    for path, part in mutable:
        if id(part) in places and not any(path[:depth] in links for depth in range(len(path))):
            links[path] = places[id(part)]
    return list(links.items())


def copy_of(result: Any, objects: Any) -> tuple[Any, bool]:
    """Also reports whether a shared object is out of the reach of any link, as in an attribute of a plain class."""
    copied: dict[int, Any] = {}
    value = copy.deepcopy(result, copied)
    hidden = copied.keys() - {id(part) for _, part in parts(result)}
    return value, bool(copied) and any(id(part) in hidden for _, part in parts(objects))


def with_links(codec: StepCodec) -> StepCodec:
    """Returns the codec of a `Kept`. A result that shares nothing has its own JSON."""

    def dump(kept: Kept) -> str:
        text = codec.dump(kept.value)
        return f"{_MARK}{encode(kept.links)}{_RESULT}{text}}}" if kept.links or text.startswith(_MARK) else text

    def load(text: str) -> Kept:
        if not text.startswith(_MARK):
            return Kept(codec.load(text), [])
        links, _, result = text[len(_MARK) : -1].partition("]" + _RESULT)
        return Kept(codec.load(result), [(tuple(ours), tuple(theirs)) for ours, theirs in decode(links + "]")])

    return StepCodec(dump, load)


def _is_mutable(part: Any) -> bool:
    return isinstance(part, list | MutableMapping | set | deque | bytearray) or has_fields(part)
