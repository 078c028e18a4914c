"""The objects that a step's result shares with its arguments, its closure, or the records of a transactional function.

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
from ._values import difference

_MARK, _RESULT = '{"$shared":', ',"$result":'
_CAPTURED = "captured"  # begins the path of an object that the step's function holds
_SCALARS = (str, int, float, bool, type(None))


class Kept(NamedTuple):
    """A copy of a step's result."""

    value: Any
    links: list[tuple[Path, Path]]  # each shared object's place in the result, and among the run's objects

    def originals(self, objects: Any, captured: dict[str, Any]) -> dict[int, Any] | None:
        """Returns this run's object for the id of each copy, or None if one of them is missing or has changed.

        A captured object that is missing or has changed stays a copy. The step may have made it so, as by filling a
        cache, and would then never be reused.
        """
        if not self.links:
            return {}
        copies, live, originals = dict(parts(self.value)), dict(parts(objects)), {}
        if any(theirs[0] == _CAPTURED for _, theirs in self.links):
            live.update(_captured_parts(captured))
        for ours, theirs in self.links:
            if ours in copies and theirs in live and _is_unchanged(live[theirs], copies[ours]):
                originals[id(copies[ours])] = live[theirs]
            elif theirs[0] != _CAPTURED:
                return None
        return originals


def _is_unchanged(live: Any, copied: Any) -> bool:
    try:
        return not difference(live, copied, "", plain)
    except Exception:  # it holds itself, or a part of it has no plain equality
        return False


def captured_by(function: Any) -> dict[str, Any]:
    """Returns what a closure, a partial function or a bound method holds, by name."""
    if isinstance(function, functools.partial):
        return captured_by(function.func) | {"(arguments)": [function.args, function.keywords]}
    if inspect.ismethod(function):
        return captured_by(function.__func__) | {"(self)": function.__self__}
    if not inspect.isfunction(function):
        return {}
    captured: dict[str, Any] = {"(defaults)": [function.__defaults__, function.__kwdefaults__]}
    for name, cell in zip(function.__code__.co_freevars, function.__closure__ or (), strict=True):
        with contextlib.suppress(ValueError):  # the variable has no value yet
            captured[name] = cell.cell_contents
    return captured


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


def links_of(result: Any, objects: Any, captured: dict[str, Any]) -> list[tuple[Path, Path]]:
    mutable = [(path, part) for path, part in parts(result) if _is_mutable(part)]
    if not mutable:
        return []
    return list((_links(mutable, _captured_parts(captured)) | _links(mutable, parts(objects))).items())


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
