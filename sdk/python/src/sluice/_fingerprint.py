"""Stands for a submitted workflow's input as one run has loaded it. The keys of that run's steps cover the result.

A default of today's date is Monday when a step drafts a mail, and Tuesday after a pause. Reusing the step would book
one day and mail the other. Two inputs that are alike may get different fingerprints, which only repeats their steps.
"""

import hashlib
import secrets
import threading
import types
from collections.abc import Mapping
from enum import Enum
from typing import Any

import pydantic_core

from ._link import log
from ._parts import has_fields, members
from ._surroundings import variables_of

_SCALARS = (str, int, float, complex, bool, bytes, type(None))
_LOCKS = (type(threading.Lock()), type(threading.RLock()))

_warned: set[str] = set()  # the names of workflows whose inputs cannot be read


def fingerprint(name: str, loaded: Any, twin: Any) -> str:
    """`twin` is another load of the same JSON. An object that both have was not made by loading."""
    spelling, parts = hashlib.sha256(), [(loaded, twin)]
    places: dict[int, int] = {}  # many paths may lead to one object
    for place, (part, other) in enumerate(parts):
        kind = type(part)
        if kind in _SCALARS:
            text = hex(part) if kind is int else ascii(part)  # Python limits the decimal digits of an integer
        elif places.setdefault(id(part), place) != place:
            text = f"as {places[id(part)]}"
        else:
            try:
                held = _held_by(part, part is other)
                others = held if part is other else _held_by(other, False) if type(other) is kind else []
            except Exception:
                _warn(name, kind)
                return secrets.token_hex()
            parts.extend((each, others[i] if i < len(others) else None) for i, each in enumerate(held))
            text = f"{kind.__qualname__} of {len(held)}"
        spelling.update(f"{text}\n".encode())
    return spelling.hexdigest()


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


def _warn(name: str, kind: type) -> None:
    if name not in _warned:
        _warned.add(name)
        log.warning(
            "the input of %s has a %s, which cannot be compared between runs, so only its pure steps are reused: "
            "make that object in the workflow's function",
            name,
            kind.__qualname__,
        )
