"""The objects that a step's result shares with its arguments, its surroundings, or a transactional function's records.

A model picks one of the free drivers, and the function marks that driver as busy. If a repair were given a copy, the
mark would go to the copy, and the workflow would commit with the driver still free.
"""

import contextlib
import copy
import functools
import inspect
from collections import deque
from collections.abc import Iterator, Mapping, MutableMapping
from typing import Any, NamedTuple

from ._assignment import StepCodec
from ._json import decode, encode
from ._parts import Path, has_fields, members, parts
from ._signature import plain
from ._surroundings import Surroundings, attributes, variables_of
from ._values import difference

_MARK, _RESULT = '{"$shared":', ',"$result":'
_CAPTURED = "captured"  # begins the path of an object that the step's function holds
_AROUND = "around"  # begins the path of one that it reaches in any other way: see `Surroundings`
_SCALARS = (str, int, float, bool, type(None))


class Kept(NamedTuple):
    """A copy of a step's result."""

    value: Any
    links: list[tuple[Path, Path]]  # each shared object's place in the result, and among the run's objects

    def originals(self, objects: Any, captured: dict[str, Any], around: Surroundings) -> dict[int, Any] | None:
        """Returns this run's object for the id of each copy, or None if one of them is missing or has changed.

        One that is neither an argument nor a record stays a copy then. The step may have made it so, as by filling a
        cache, and would never be reused.
        """
        if not self.links:
            return {}
        copies, live, originals = dict(around.parts(self.value)), dict(parts(objects)), {}
        if any(theirs[0] == _CAPTURED for _, theirs in self.links):
            live.update(_captured_parts(captured))
        live.update((theirs, around.at(theirs[1:])) for _, theirs in self.links if theirs[0] == _AROUND)
        for ours, theirs in self.links:
            if ours in copies and theirs in live and _is_unchanged(live[theirs], copies[ours], around):
                originals[id(copies[ours])] = live[theirs]
            elif theirs[0] not in (_CAPTURED, _AROUND):
                return None
        return originals


def _is_unchanged(live: Any, copied: Any, around: Surroundings) -> bool:
    compared: set[tuple[int, int]] = set()  # since a driver may hold its fleet, which holds that driver

    def has_same_attributes(ours: Any, theirs: Any) -> bool:
        if type(ours) is not type(theirs) or not around.is_plain_object(ours):
            return False
        if (id(ours), id(theirs)) in compared:
            return True
        compared.add((id(ours), id(theirs)))
        return not difference(attributes(ours), attributes(theirs), "", plain, has_same_attributes)

    try:
        return not difference(live, copied, "", plain, has_same_attributes)
    except Exception:  # it holds itself, or a part of it has no plain equality
        return False


def captured_by(function: Any) -> dict[str, Any]:
    """Returns what a closure, a partial function or a bound method holds, by name."""
    if isinstance(function, functools.partial):
        return captured_by(function.func) | {"(arguments)": [function.args, function.keywords]}
    if inspect.ismethod(function):
        return captured_by(function.__func__) | {"(self)": function.__self__}
    return variables_of(function) if inspect.isfunction(function) else {}


def _captured_parts(captured: dict[str, Any]) -> Iterator[tuple[Path, Any]]:
    """Is `parts` for what may be anything. It visits each object once, and no mapping that may be a collection."""
    waiting: deque[tuple[Path, Any]] = deque([((_CAPTURED,), captured)])
    seen = {}  # which keeps each object, and so its id
    while waiting:
        path, part = waiting.popleft()
        if id(part) not in seen and (isinstance(part, dict | list | tuple | deque) or has_fields(part)):
            seen[id(part)] = part
            yield path, part
            with contextlib.suppress(RuntimeError):  # another thread is changing it
                waiting.extend(((*path, step), each) for step, each in members(part) if type(each) not in _SCALARS)


def links_of(
    result: Any, objects: Any, captured: dict[str, Any], around: Surroundings, before: dict[int, tuple[Path, Any]]
) -> list[tuple[Path, Path]]:
    """`before` is a survey from before the step. An object counts only if it was in its place then, and still is.

    A model's client may keep its last answer. A later run would find another workflow's there, and change it.
    """
    mutable = [(path, part) for path, part in around.parts(result) if _is_mutable(part) or id(part) in before]
    if not mutable:
        return []
    around.forget()
    surveyed = [before[id(part)] for _, part in mutable if id(part) in before]
    unmoved = (((_AROUND, *path), part) for path, part in surveyed if around.at(path) is part)
    links = _links(mutable, unmoved) | _links(mutable, _captured_parts(captured)) | _links(mutable, parts(objects))
    return list(links.items())


def _links(mutable: list[tuple[Path, Any]], theirs: Iterator[tuple[Path, Any]]) -> dict[Path, Path]:
    places = {id(part): path for path, part in reversed(list(theirs))}
    links: dict[Path, Path] = {}
    for path, part in mutable:
        if id(part) in places and not any(path[:depth] in links for depth in range(len(path))):
            links[path] = places[id(part)]
    return links


def copy_of(result: Any, objects: Any) -> tuple[Any, bool]:
    """Also reports whether a shared object is out of the reach of any link, as in an attribute of a plain class."""
    copied: dict[int, Any] = {}
    value = copy.deepcopy(result, copied)
    keys = [list(part) for _, part in parts(result) if isinstance(part, Mapping)]  # which are values, such as UUIDs
    hidden = copied.keys() - {id(part) for _, part in parts([result, keys])}
    return value, bool(copied) and any(id(part) in hidden and _is_mutable(part) for _, part in parts(objects))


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
