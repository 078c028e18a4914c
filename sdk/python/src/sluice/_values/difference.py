"""Finds what a trip through JSON would do to a value, or to a record that another worker has written."""

import dataclasses
import re
import typing
from collections import Counter, OrderedDict, deque
from collections.abc import Callable, Iterator, Mapping
from datetime import datetime
from decimal import Decimal, InvalidOperation
from enum import Enum
from typing import Any

import pydantic

from .json import EXACT_SCALARS
from .parts import has_fields, parts

_LONG_NUMBER = re.compile(r"[\d.]{16}|\d[eE][-+]?\d{3}")  # a float never rounds a number of 15 digits
# A hint may be a string, whose names only its own module can resolve.
_ANY_SEQUENCE = re.compile(r"((typing\.)?(Optional|Annotated)\[)*([\w.]+\.)?(Sequence|list|List)\b")


def difference(
    given: Any, back: Any, path: str, plain: Callable[[Any], Any], allowed: Callable[[Any, Any], bool] | None = None
) -> str | None:
    """Describes the first part of a value that has not come back as it was given. `plain` gives a value's JSON.

    A string or a number may come back as what its type makes of it, if that has the same JSON. A model gives "7" for
    an int, and "2030-01-02" for a date. Any part may come back as something that is `allowed`.
    """
    if given is back or (allowed and allowed(given, back)):
        return None

    def changed() -> str:
        return f"{path} would come back from JSON as {back!r:.80}, and not as {given!r:.80}"

    pairs: Any
    if has_fields(given):
        if _class_of(given) is not _class_of(back):
            return changed()
        return difference(members_of(given), _members(back), path, plain, allowed)
    if isinstance(given, Mapping):
        if not isinstance(back, Mapping) or given.keys() != back.keys():
            return changed()
        if isinstance(given, OrderedDict) and list(given) != list(back):
            return changed()
        pairs = ((ours, back[key], f"{path}.{key}") for key, ours in given.items() if not _is_kept(ours, back[key]))
    elif isinstance(given, list | tuple):
        kind = type(given) if hasattr(given, "_fields") else list if isinstance(given, list) else tuple
        if not isinstance(back, kind) or len(given) != len(back):
            return changed()
        pairs = ((item, back[index], f"{path}[{index}]") for index, item in enumerate(given))
    elif isinstance(given, deque) and isinstance(back, deque):
        if given.maxlen != back.maxlen:  # which == ignores
            return (
                f"{path} would come back from JSON with the maxlen {back.maxlen}, and not {given.maxlen} "
                "(have a validator or __post_init__ give it its maxlen, or trim a list)"
            )
        return difference(list(given), list(back), path, plain, allowed)
    elif _has_zone_rules(given) and isinstance(back, datetime) and back.tzinfo != given.tzinfo:
        return (
            f"{path} would come back from JSON with a fixed offset, and not in {given.tzinfo} "
            "(convert it with astimezone(UTC), and give the zone's name a field of its own)"
        )
    else:
        return None if _is_same(given, back, plain) else changed()
    changes = (difference(ours, theirs, place, plain, allowed) for ours, theirs, place in pairs)
    return next(filter(None, changes), None)


def _is_kept(given: Any, back: Any) -> bool:
    return type(given) in EXACT_SCALARS and type(back) is type(given) and given == back


def _has_zone_rules(value: Any) -> bool:
    """Such a time equals the one that comes back, but a day later the two may differ by an hour."""
    return isinstance(value, datetime) and value.tzinfo is not None and value.tzinfo.utcoffset(None) is None


def has_long_number(text: str) -> bool:
    return bool(_LONG_NUMBER.search(text))


def rounded_number(document: Any, loaded: Any) -> int | Decimal | None:
    """Returns a number in some JSON of which its type has made a float with other digits."""
    numbers = [part for _, part in parts(document) if type(part) in (int, float, Decimal)]
    floats = Counter(part for _, part in parts(loaded) if isinstance(part, float))
    floats.subtract(number for number in numbers if isinstance(number, float))
    for number in numbers:
        rounded = float(Decimal(number))
        if not isinstance(number, float) and floats[rounded] > 0 and Decimal(repr(rounded)) != number:
            return typing.cast(int | Decimal, number)
    return None


def is_none(model: pydantic.BaseModel, name: str) -> bool:
    """Is what a result omits. Its reader may have no type, and could not fill in any other default."""
    return getattr(model, name) is None and type(model).model_fields[name].default is None


def has_empty_default(model: pydantic.BaseModel, name: str) -> bool:
    """Is what an argument omits. A default that says something, such as "USD", may be another in the worker."""
    field, value = type(model).model_fields[name], getattr(model, name)
    if not _is_empty(value) or _may_vary(field.default_factory, value):
        return False
    return bool(value == field.get_default(call_default_factory=True, validated_data=dict(iter(model))))


def _is_empty(value: Any) -> bool:
    if isinstance(value, pydantic.BaseModel):
        return all(_is_empty(member) for _, member in value)
    return value is None or (isinstance(value, list | tuple | dict | set | frozenset) and not value)


def as_declared(value: Any, hint: Any) -> Any:
    """Takes a tuple for a list where its hint promises no more, as in `tags: Sequence[str] = ()`."""
    return list(value) if type(value) is tuple and _ANY_SEQUENCE.match(str(hint)) else value


def _hint(value: Any, name: str) -> Any:
    if isinstance(value, pydantic.BaseModel):
        return getattr(type(value).model_fields.get(name), "annotation", None)
    return value.__dataclass_fields__[name].type


def _class_of(value: Any) -> Any:
    return getattr(value, "__pydantic_generic_metadata__", {}).get("origin") or type(value)


def members_of(value: Any) -> dict[str, Any]:
    """Returns the parts of a value that is an object in JSON, by name."""
    if not has_fields(value):
        return {str(key): member for key, member in value.items()}
    return {
        name: as_declared(member, _hint(value, name)) if type(member) is tuple else member
        for name, member in _members(value).items()
    }


def _members(value: Any) -> dict[str, Any]:
    if isinstance(value, pydantic.BaseModel):
        return dict(pydantic.BaseModel.__iter__(value))
    return {field.name: getattr(value, field.name, None) for field in dataclasses.fields(value)}


def _is_same(given: Any, back: Any, plain: Callable[[Any], Any]) -> bool:
    if isinstance(given, Enum) and isinstance(back, Enum):
        return given is back
    if (bytes(given) if isinstance(given, memoryview) else given) == back:
        return True
    if type(given) not in (str, int, float):
        return False
    if type(back) not in (int, float, Decimal):
        return bool(given == plain(back))
    try:
        return Decimal(str(given)) == Decimal(str(back))
    except InvalidOperation:
        return False


def with_defaults(given: Any, complete: Any) -> Any:
    """Adds to some JSON the members, at any depth, that only its loaded form has. A null counts as left out."""
    if isinstance(given, dict) and isinstance(complete, dict):
        return complete | {name: with_defaults(member, complete.get(name)) for name, member in given.items()}
    if isinstance(given, list) and isinstance(complete, list) and len(given) == len(complete):
        return list(map(with_defaults, given, complete))
    return complete if given is None else given


def replaces_null(loaded: Any, given: Any) -> bool:
    """Reports whether loading some JSON has put a value in the place of a null, as a validator may."""
    if isinstance(loaded, pydantic.RootModel | Enum):
        return replaces_null(loaded.value if isinstance(loaded, Enum) else loaded.root, given)
    if isinstance(given, dict) and (has_fields(loaded) or isinstance(loaded, Mapping)):
        members = _members(loaded) if has_fields(loaded) else loaded
        return any(replaces_null(member, given[str(name)]) for name, member in members.items() if str(name) in given)
    if isinstance(given, list) and isinstance(loaded, list | tuple) and len(given) == len(loaded):
        return any(map(replaces_null, loaded, given))
    return given is None and loaded is not None


def has_made_default(loaded: Any, given: Any) -> bool:
    """Reports whether loading some JSON has called a `default_factory` that may give something else another time."""
    if has_fields(loaded) and isinstance(given, dict):
        is_model = isinstance(loaded, pydantic.BaseModel)
        for name, field in (type(loaded).model_fields if is_model else loaded.__dataclass_fields__).items():
            if name not in given and _may_vary(field.default_factory, getattr(loaded, name, None)):
                return True
        loaded = _members(loaded)
    if isinstance(loaded, Mapping) and isinstance(given, dict):
        return any(has_made_default(member, given.get(str(name))) for name, member in loaded.items())
    if isinstance(loaded, list | tuple) and isinstance(given, list):
        return any(map(has_made_default, loaded, given))
    return False


def _may_vary(factory: Any, made: Any) -> bool:
    if factory is type(made):
        return has_made_default(made, {})
    return factory not in (None, dataclasses.MISSING) and made not in ([], {})


def has_unknown(stored: Any, known: Any) -> bool:
    """Reports whether some JSON has a member that `known`, which its type has made of it, lacks."""
    return any(unknown_paths(stored, known))


def unknown_paths(stored: Any, known: Any, path: str = "") -> Iterator[str]:
    """Yields the path of each such member. The items of a list share a path."""
    if isinstance(stored, dict) and isinstance(known, dict):
        for name, member in stored.items():
            yield from unknown_paths(member, known[name], f"{path}.{name}") if name in known else [f"{path}.{name}"]
    elif isinstance(stored, list) and isinstance(known, list):
        for item, known_item in zip(stored, known, strict=False):
            yield from unknown_paths(item, known_item, f"{path}[]")
