"""Stands for a submitted workflow's input as one run has loaded it. The keys of that run's steps cover the result.

A default of today's date is Monday when a step drafts a mail, and Tuesday after a pause. Reusing the step would book
one day and mail the other. Two inputs that are alike may get different fingerprints, which only repeats their steps.
But a question about such a step's result would be asked after each answer, so a run that can foresee that may not ask.
"""

import hashlib
import secrets
import threading
import types
from collections.abc import Mapping
from enum import Enum
from typing import Any

import pydantic
import pydantic_core

from ._host import log
from ._parts import has_fields, members
from ._surroundings import variables_of

_SCALARS = (str, int, float, complex, bool, bytes, type(None))
_LOCKS = (type(threading.Lock()), type(threading.RLock()))

_warned: set[str] = set()  # the names of workflows whose inputs cannot be read

Spelling = list[tuple[str, str, bool]]
"""The place of each part of an input, such as `order.day`, a text that stands for it, and whether it may be filled in.

A `None` may be, and so may a model, which gains a member with each `cached_property`. That happens only once.
"""


class _Unreadable(Exception):
    """Names a part of an input whose contents cannot be read."""


class Fingerprint:
    """`twin` is another load of the same JSON, which the run is not given. What both have was not made by loading."""

    def __init__(self, name: str, loaded: Any, twin: Any):
        self._twin, self._unreadable = twin, ""
        self._shared: dict[int, Any] = {}  # by id
        try:
            self._spelling = self._spell(loaded, twin)
            self.digest = hashlib.sha256("\n".join(text for _, text, _ in self._spelling).encode()).hexdigest()
        except _Unreadable as error:
            self._unreadable, self.digest = str(error), secrets.token_hex()
            _warn(name, self._unreadable)

    def why_unsteady(self) -> str:
        """Names a part that would give the next run another fingerprint, if the twin shows one by now.

        A part that has been filled in repeats the steps only once. If another part changes too, the next run finds it.
        """
        if self._unreadable:
            return self._unreadable
        try:
            pairs = zip(self._spelling, self._spell(self._twin, None), strict=False)
        except _Unreadable as error:
            return str(error)
        for (place, before, may_be_filled), (_, now, _) in pairs:
            if before != now:
                return "" if may_be_filled else f"{place or 'it'} differs between runs"
        return ""

    def _spell(self, root: Any, twin: Any) -> Spelling:
        spelling, parts = [], [(root, twin, "")]
        indexes: dict[int, int] = {}  # many paths may lead to one object
        for index, (part, other, place) in enumerate(parts):
            kind = type(part)
            if kind in _SCALARS:
                text = hex(part) if kind is int else ascii(part)  # Python limits the decimal digits of an integer
            elif indexes.setdefault(id(part), index) != index:
                text = f"as {indexes[id(part)]}"
            else:
                if shared := part is other or id(part) in self._shared:
                    self._shared[id(part)] = part
                try:
                    held = _held_by(part, shared)
                    others = held if shared else _held_by(other, False) if type(other) is kind else []
                except Exception as error:
                    raise _Unreadable(f"{place} is a {kind.__qualname__}, which cannot be compared") from error
                for i, each in enumerate(held):
                    name = held[i - 1] if i % 2 and (kind is dict or (shared and has_fields(part))) else None
                    parts.append((each, others[i] if i < len(others) else None, _within(place, name)))
                text = f"{kind.__qualname__} of {len(held)}"
            spelling.append((place, text, part is None or isinstance(part, pydantic.BaseModel)))
        return spelling


def _within(place: str, name: Any) -> str:
    if type(name) is not str or name.startswith("__"):  # such as the `__dict__` in a model's pickled state
        return place
    return f"{place}.{name}" if place else name


def _held_by(part: Any, shared: bool) -> list[Any]:
    """Returns all that pickling would keep of an object, in an order that is the same in every process."""
    kind = type(part)
    if kind in (list, tuple):
        return list(part)
    if kind is dict:
        return [each for pair in list(part.items()) for each in pair]
    if issubclass(kind, set | frozenset):
        return sorted(part, key=repr)
    if issubclass(kind, Enum):
        return [part.name, part.value]
    if issubclass(kind, type) or (shared and kind is types.FunctionType):
        return [part.__qualname__]
    if shared:
        return _shown_by(part)
    if kind is types.FunctionType:
        return [part.__qualname__, variables_of(part)]
    if kind in _LOCKS:
        return []
    reduced = part.__reduce_ex__(4)
    if isinstance(reduced, str):
        return [reduced]
    return [*reduced[:3], *(list(items or ()) for items in reduced[3:5])]


def _shown_by(shared: Any) -> list[Any]:
    """Returns only the data of an object that loading did not make. What a client or a pool hides is global state."""
    if has_fields(shared) or isinstance(shared, Mapping | list | tuple):
        return [each for pair in members(shared) for each in pair]
    if hasattr(type(shared), "__next__"):  # which its JSON would use up
        return []
    try:
        return [pydantic_core.to_json(shared)]
    except pydantic_core.PydanticSerializationError:
        return []


def _warn(name: str, why: str) -> None:
    if name not in _warned:
        _warned.add(name)
        advice = "make that object in the workflow's function"
        log.warning("only the pure steps of %s are reused, since in its input %s: %s", name, why, advice)
