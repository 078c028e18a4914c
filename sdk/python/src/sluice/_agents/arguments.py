"""Gives a tool what its model wrote. A framework's parser rounds long numbers, and its validator fills in defaults."""

import inspect
from contextlib import suppress
from decimal import Decimal
from typing import Any

import pydantic

from .._values.json import decode
from .._values.parts import parts
from .._values.signature import kind_of


def as_written(arguments: Any) -> dict[str, Any]:
    """Takes a call's arguments as text or as an object. Malformed ones, which its framework refuses, count as none."""
    with suppress(ValueError):
        arguments = decode(arguments) if isinstance(arguments, str) else arguments
    return arguments if isinstance(arguments, dict) else {}


def has_long_number(written: Any) -> bool:
    return any(isinstance(part, Decimal) for _, part in parts(written))


def unrounded(parsed: Any, written: Any) -> Any:
    """Puts back each number of which a parser has made a float. What a hook has changed stays changed."""
    if isinstance(parsed, dict) and isinstance(written, dict):
        return {name: unrounded(member, written.get(name)) for name, member in parsed.items()}
    if isinstance(parsed, list) and isinstance(written, list) and len(parsed) == len(written):
        return list(map(unrounded, parsed, written))
    return written if isinstance(written, Decimal) and type(parsed) is float and parsed == float(written) else parsed


def validate_unrounded(bound: inspect.BoundArguments, written: dict[str, Any]) -> None:
    """Validates again each argument that has a long number, where a framework has no hook ahead of its validator."""
    for name in bound.arguments.keys() & written.keys():
        if has_long_number(written[name]):
            kind = kind_of(bound.signature.parameters[name].annotation)
            bound.arguments[name] = pydantic.TypeAdapter(kind).validate_python(written[name])


def leave_out_nones(bound: inspect.BoundArguments, written: dict[str, Any]) -> None:
    """Takes out each default of None that the model has not written. To a PATCH, a null means "erase this"."""
    if any(parameter.kind is parameter.VAR_POSITIONAL for parameter in bound.signature.parameters.values()):
        return  # so it is none of the cluster's tools, and its arguments must keep their places
    for name, parameter in bound.signature.parameters.items():
        is_default = parameter.default is None and bound.arguments.get(name) is None
        if is_default and name not in written and parameter.kind is not parameter.POSITIONAL_ONLY:
            bound.arguments.pop(name, None)


def leave_out_all_nones(bound: inspect.BoundArguments) -> None:
    """Is for a strict schema, under which a model cannot omit an argument or a field, and writes null instead."""
    leave_out_nones(bound, {})
    for _, part in parts(dict(bound.arguments)):
        if isinstance(part, pydantic.BaseModel):
            fields = type(part).model_fields.items()
            part.model_fields_set.difference_update(n for n, f in fields if f.default is None is getattr(part, n))
