"""Tells the fields that hold any JSON from those whose type, or serializer, says how a `Decimal` is spelled."""

import typing
from collections.abc import Iterator, Mapping, Sequence
from decimal import Decimal
from typing import Any

import pydantic
from typing_extensions import is_typeddict

_OPEN = (Any, object, dict, list, tuple, Mapping, Sequence)


def is_untyped(owner: Any, name: str) -> bool:
    """Reports whether a field of a model or a dataclass takes any JSON, and says nothing of a `Decimal` in it."""
    kind = type(owner)
    decorators = getattr(kind, "__pydantic_decorators__", None)
    if decorators and any({name, "*"} & set(each.info.fields) for each in decorators.field_serializers.values()):
        return False
    if (decorators and decorators.model_serializers) or getattr(kind, "model_config", {}).get("json_encoders"):
        return False
    try:
        if not isinstance(owner, pydantic.BaseModel):
            hints = [typing.get_type_hints(kind, include_extras=True)[name]]
        elif field := kind.model_fields.get(name):
            hints = [field.annotation, *field.metadata]
        else:
            hints = [typing.get_type_hints(kind).get("__pydantic_extra__", Any)]
        leaves = list(_leaves(hints, []))
    except Exception:  # a hint that only its own scope can resolve
        return False
    return any(leaf is each for leaf in leaves for each in _OPEN) and not any(map(_spells_decimals, leaves))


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
