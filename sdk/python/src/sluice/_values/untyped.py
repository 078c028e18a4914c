"""Tells the places that hold any JSON from those whose type, or serializer, says how a `Decimal` is spelled."""

import functools
import types
import typing
from collections.abc import Collection, Iterator, Mapping, Sequence
from decimal import Decimal
from typing import Any

import pydantic
from typing_extensions import is_typeddict

from .binary import with_parts
from .parts import Path, has_fields, members, parts

_OPEN = (Any, object, dict, list, tuple, Mapping, Sequence)
_CHOICES = (typing.Union, types.UnionType, typing.Annotated, typing.Required, typing.NotRequired)
_PROBE = 0.123456789  # a number that no other field is likely to have


class Field:
    """One field of one model or dataclass."""

    def __init__(self, owner: Any, name: str):
        self._owner, self._name = owner, name

    def is_untyped(self, path: Path) -> bool:
        """Reports whether a place in its value takes any JSON, and nothing says how a `Decimal` there is spelled."""
        try:
            hints = self._hints
            for step in path:
                hints = list(_hints_at(hints, step))
            leaves = list(_leaves(hints, []))
        except Exception:  # a hint that only its own scope can resolve
            return False
        is_open = any(leaf is each for leaf in leaves for each in _OPEN)
        return is_open and not any(map(_spells_decimals, leaves)) and self._keeps_numbers

    @functools.cached_property
    def _hints(self) -> list[Any]:
        kind = type(self._owner)
        if not isinstance(self._owner, pydantic.BaseModel):
            return [typing.get_type_hints(kind, include_extras=True)[self._name]]
        if field := kind.model_fields.get(self._name):
            return [field.annotation, *field.metadata]
        return [typing.get_type_hints(kind).get("__pydantic_extra__", Any)]

    @functools.cached_property
    def _keeps_numbers(self) -> bool:
        """Most serializers of a class are there for something else, such as its dates. So they are given a float."""
        if not self._has_serializer():
            return True
        try:
            probe = _with_probes(getattr(self._owner, self._name))
            dumped = self._owner.model_copy(update={self._name: probe}).model_dump(mode="json", warnings=False)
        except Exception:
            return False
        return _count_probes(dumped) >= _count_probes(probe)

    def _has_serializer(self) -> bool:
        kind = type(self._owner)
        own = getattr(kind, "__pydantic_decorators__", None)
        if own and any({self._name, "*"} & set(each.info.fields) for each in own.field_serializers.values()):
            return True
        return bool((own and own.model_serializers) or getattr(kind, "model_config", {}).get("json_encoders"))


def _with_probes(value: Any) -> Any:
    if isinstance(value, Decimal):
        return _PROBE
    inner = [] if has_fields(value) else [_with_probes(part) for _, part in members(value)]
    return with_parts(value, inner) if inner else value


def _count_probes(value: Any) -> int:
    return sum(type(part) is float and part == _PROBE for _, part in parts(value))


def _hints_at(hints: Sequence[Any], step: str | int) -> Iterator[Any]:
    """Takes a container's hints, and yields those of one part. Any other hint stands for all its parts."""
    for hint in hints:
        origin, arguments = typing.get_origin(hint), typing.get_args(hint)
        if origin in _CHOICES:
            yield from _hints_at(arguments, step)
        elif is_typeddict(hint):
            yield typing.get_type_hints(hint, include_extras=True).get(str(step), Any)
        elif origin is tuple and ... not in arguments and isinstance(step, int):
            yield from arguments[step : step + 1] if arguments else [Any]
        elif arguments and isinstance(origin, type) and issubclass(origin, Collection):
            if issubclass(origin, Mapping) == isinstance(step, str):
                yield arguments[-1] if isinstance(step, str) else arguments[0]
        elif hint is not Decimal:
            yield hint


def _leaves(hints: Sequence[Any], seen: list[Any]) -> Iterator[Any]:
    for hint in hints:
        if any(hint is other for other in seen):
            continue
        seen.append(hint)
        if is_typeddict(hint):
            yield from _leaves(list(typing.get_type_hints(hint, include_extras=True).values()), seen)
        elif hasattr(hint, "__value__"):  # an alias
            yield from _leaves([hint.__value__, *typing.get_args(hint)], seen)
        elif arguments := typing.get_args(hint):
            yield from _leaves(arguments, seen)
        else:
            yield Any if isinstance(hint, typing.TypeVar) and not hint.__bound__ else typing.get_origin(hint) or hint


def _spells_decimals(leaf: Any) -> bool:
    is_decimal = isinstance(leaf, type) and issubclass(leaf, Decimal)
    return is_decimal or isinstance(leaf, pydantic.PlainSerializer | pydantic.WrapSerializer)
