"""Walks through a value, for what its JSON does not say: its classes, and which fields of a model were given.

A function that applies `patch.model_dump(exclude_unset=True)` erases all that its caller has left out, if those
fields arrive as set.
"""

import dataclasses
from collections import deque
from collections.abc import Iterable, Iterator, Mapping
from datetime import datetime, time
from typing import Any

import pydantic

Path = tuple[str | int, ...]
Unset = list[tuple[list[str | int], list[str]]]
"""The place of each model that has fields which are not set, with their names."""

_WITHOUT_PARTS = (str, int, float, type(None))


def parts(value: Any, path: Path = (), outer: tuple[int, ...] = ()) -> Iterator[tuple[Path, Any]]:
    """Yields a value and all that it holds, each with its path, and each before its own parts."""
    yield path, value
    if not isinstance(value, _WITHOUT_PARTS) and id(value) not in outer:
        for step, part in members(value):
            if isinstance(part, _WITHOUT_PARTS):
                yield (*path, step), part
            else:
                yield from parts(part, (*path, step), (*outer, id(value)))


def holds_itself(value: Any, outer: tuple[int, ...] = ()) -> bool:
    """Reports whether a value has a cycle, as a framework's context does."""
    if isinstance(value, _WITHOUT_PARTS):
        return False
    return id(value) in outer or any(holds_itself(part, (*outer, id(value))) for _, part in members(value))


def members(value: Any) -> Iterable[tuple[str | int, Any]]:
    if type(value) is dict:
        return zip(map(str, value), value.values(), strict=True)
    if type(value) is list:
        return enumerate(value)
    if isinstance(value, pydantic.BaseModel):
        return pydantic.BaseModel.__iter__(value)  # its own class may iterate over something else
    if has_fields(value):
        return ((field.name, getattr(value, field.name, None)) for field in dataclasses.fields(value))
    if isinstance(value, Mapping):
        return ((str(key), member) for key, member in value.items())
    if isinstance(value, set | frozenset):
        return ((_place_in_a_set(item), item) for item in value)
    return enumerate(value) if isinstance(value, list | tuple | deque) else ()


def _place_in_a_set(item: Any) -> str:
    """JSON changes the `repr` of a time's zone, and keeps its offset."""
    place = repr(item)
    for _, part in parts(item):
        if isinstance(part, datetime | time) and part.tzinfo:
            place = place.replace(repr(part), part.isoformat())
    return place


def has_fields(value: Any) -> bool:
    return isinstance(value, pydantic.BaseModel) or (dataclasses.is_dataclass(value) and not isinstance(value, type))


def unset_fields(value: Any) -> Unset:
    return [(list(path), names) for path, part in parts(value) if (names := _unset_names(part))]


def mark_unset(value: Any, unset: Unset) -> None:
    """Has the fields that `unset_fields` listed count as not set again, in a value that was loaded with them."""
    by_path: dict[Path, list[str]] = {}
    for place, names in unset:
        by_path.setdefault(tuple(place), []).extend(names)
    for path, part in parts(value) if by_path else ():
        if path in by_path and isinstance(part, pydantic.BaseModel):
            part.__pydantic_fields_set__.difference_update(by_path[path])


def types_in(value: Any) -> list[str]:
    """Names each dataclass and model in a value, with its place and its unset fields, alike in every process."""
    return sorted(
        " ".join([f"{'.'.join(map(str, ('value', *path)))}:{type(part).__qualname__}", *_without(part)])
        for path, part in parts(value)
        if has_fields(part)
    )


def _without(part: Any) -> list[str]:
    return [f"-{name}" for name in _unset_names(part)]


def _unset_names(part: Any) -> list[str]:
    if not isinstance(part, pydantic.BaseModel):
        return []
    return [name for name in type(part).model_fields if name not in part.model_fields_set]
