"""Spells the value of a search as the collection's type writes it, since the cluster compares only JSON."""

import types
import typing
from collections.abc import Iterator
from datetime import datetime, time
from decimal import Decimal
from typing import Any

import pydantic

from .._values.codec import plain
from .._values.json import decode_floats, encode


def as_stored(kind: Any, field: str, value: Any) -> Any:
    """Raises a `TypeError` if a record that has an equal value may be stored with another spelling."""
    models = [each for each in choices_in(kind) if _is_model(each) and field in each.model_fields]
    spellings = {encode(_dumped(model, field, value)) for model in models} or {encode(plain(value))}
    spelled = decode_floats(min(spellings))
    has_offset = isinstance(value, datetime | time) and value.tzinfo is not None
    is_decimal = any(_may_hold_decimal(model.model_fields[field].annotation, value) for model in models)
    if len(spellings) > 1 or (isinstance(spelled, str) and (has_offset or (is_decimal and not isinstance(value, str)))):
        raise TypeError(
            f"{field} cannot be searched for {value!r}, since an equal value may be stored with another spelling: "
            "index an integer, such as a timestamp or cents, or search for the stored string"
        )
    return spelled


def _may_hold_decimal(kind: Any, value: Any) -> bool:
    return Decimal in choices_in(kind) or (isinstance(value, Decimal) and not _holds_numbers(kind))


def _holds_numbers(kind: Any) -> bool:
    return any(choice in (int, float) for choice in choices_in(kind))


def choices_in(kind: Any, *, outermost: bool = False) -> Iterator[Any]:
    """Yields a type and those within it. With `outermost`, only those that a whole value may have."""
    origin = typing.get_origin(kind)
    yield (origin or kind) if outermost else kind
    if not outermost or origin in (typing.Union, types.UnionType, typing.Annotated):
        for choice in typing.get_args(kind):
            yield from choices_in(choice, outermost=outermost)


def _is_model(kind: Any) -> bool:
    return isinstance(kind, type) and typing.get_origin(kind) is None and issubclass(kind, pydantic.BaseModel)


def _dumped(kind: type[pydantic.BaseModel], field: str, value: Any) -> Any:
    """Asks the field's serializers, through a model that has no other field. No validator or default is run."""
    hint = kind.model_fields[field].annotation
    if type(value) in (int, float) and Decimal in choices_in(hint):
        value = Decimal(str(value))
    elif isinstance(value, Decimal) and not _may_hold_decimal(hint, value):  # Pydantic would write it as a string
        if not value.is_finite() or value != int(value):
            raise TypeError(f"{field} can be searched only for a string, an integer or a boolean, not for {value!r}")
        value = int(value)
    model = kind.__new__(kind)
    model.__setstate__({"__dict__": {field: value}, "__pydantic_fields_set__": {field}, "__pydantic_extra__": {}})
    try:
        return model.model_dump(mode="json", include={field}, by_alias=False, warnings=False)[field]
    except Exception as error:
        if isinstance(value, str | int):  # which is taken for the stored spelling
            return value
        raise TypeError(f"{field} cannot be serialized alone: search for the stored string or integer") from error
