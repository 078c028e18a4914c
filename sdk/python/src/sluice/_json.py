"""JSON that keeps a value's meaning, or refuses the value.

A workflow's input and a step's input are recognised by their JSON. If two different values had the same JSON,
a repair would reuse a step that was made from stale data, and an id would report another input's commit.
"""

import dataclasses
import json
import math
from collections.abc import Mapping
from decimal import Decimal
from typing import Any

_scalar = json.JSONEncoder(ensure_ascii=False, allow_nan=False).encode
_string = json.encoder.encode_basestring


def encode(value: Any, *, class_names: bool = False) -> str:
    """Returns JSON that is the same for equal values, so that a repair recognises its calls.

    With `class_names` the text is not JSON, but tells `Approve(order=1)` from `Reject(order=1)`, and a mapping
    keeps its order. That is for the input of a step, whose body can see both.
    """
    if isinstance(value, str):
        return _string(value)
    if value is None:
        return "null"
    if type(value) is int:
        return str(value)
    if isinstance(value, int | float):
        return _scalar(value)
    if isinstance(value, Decimal):
        if not value.is_finite():
            raise ValueError(f"{value!r} cannot be sent as JSON")
        return str(value)
    if isinstance(value, list | tuple):
        return "[" + ",".join(encode(item, class_names=class_names) for item in value) + "]"
    if isinstance(value, dict | Mapping):  # the first is much quicker to check
        for key in value:
            if not isinstance(key, str):
                raise TypeError("the keys of a JSON object must be strings: convert them with str()")
        keys = value if class_names else sorted(value)
        members = [f"{_string(key)}:{encode(value[key], class_names=class_names)}" for key in keys]
        return "{" + ",".join(members) + "}"
    return (type(value).__qualname__ if class_names else "") + encode(_fields(value), class_names=class_names)


def _fields(value: Any) -> Any:
    if dataclasses.is_dataclass(value) and not isinstance(value, type):
        return {field.name: getattr(value, field.name) for field in dataclasses.fields(value)}
    if hasattr(value, "model_dump"):  # a Pydantic model
        dump_by_name(value)
        return value.model_dump(mode="json")
    raise TypeError(f"a {type(value).__name__} cannot be sent as JSON: convert it to dicts, lists, strings and numbers")


def dump_by_name(model: Any) -> Any:
    """Returns a Pydantic model's JSON under its fields' own names, and not their aliases."""
    dumped = model.model_dump(mode="json", by_alias=False)
    _check_dump(model, dumped, type(model).__name__)
    return dumped


def _check_dump(value: Any, dumped: Any, path: str) -> None:
    """Refuses a Pydantic model whose dump leaves something out, as it does for secrets and for excluded fields."""
    masked = hasattr(value, "get_secret_value") and dumped == str(value)
    not_finite = isinstance(value, float) and not math.isfinite(value)
    merged = isinstance(value, Mapping) and isinstance(dumped, dict) and len({str(key) for key in value}) < len(value)
    if masked or not_finite or merged or (dumped is None and value is not None):
        raise TypeError(f"{path} would be lost in JSON: pass a dict of the values that matter instead")
    if hasattr(value, "model_dump"):
        for name, private in (getattr(value, "__pydantic_private__", None) or {}).items():
            _check_dump(private, None, f"{path}.{name}")
        value = value.root if getattr(value, "__pydantic_root_model__", False) else dict(iter(value))
    if isinstance(value, Mapping) and isinstance(dumped, dict):
        for name, member in value.items():
            if isinstance(name, str):
                _check_dump(member, dumped.get(name), f"{path}.{name}")
    elif isinstance(value, list | tuple) and isinstance(dumped, list):
        for index, (item, dumped_item) in enumerate(zip(value, dumped, strict=False)):
            _check_dump(item, dumped_item, f"{path}[{index}]")


def decode(text: str, *, unique_names: bool = False) -> Any:
    """Parses JSON. A number that a float would round becomes a `Decimal`, so writing it back does not change it."""
    return _parse(_strict_decoder if unique_names else _decoder, text) if text else None


def same_value(a: str, b: str) -> bool:
    """Compares two JSON texts as a service would: 1 is 1.0, but is not true."""
    return a == b or bool(_comparable(a) == _comparable(b))


def _comparable(text: str) -> Any:
    def number(digits: str) -> tuple[Decimal]:
        return (Decimal(digits),)  # in a tuple, because Python's True equals 1

    return json.loads(text, parse_int=number, parse_float=number)


def _unique_members(members: list[tuple[str, Any]]) -> dict[str, Any]:
    if len(dict(members)) < len(members):
        raise ValueError("an object has the same name twice")
    return dict(members)


def _fraction(text: str) -> float | Decimal:
    rounded, exact = float(text), Decimal(text)
    return rounded if Decimal(repr(rounded)) == exact else exact


def _parse(decoder: json.JSONDecoder, text: str) -> Any:
    try:
        return decoder.decode(text)
    except ValueError:  # `int` refuses over 4,300 digits, which would hide the commit of another language's result
        hook = decoder.object_pairs_hook
        return json.loads(text, parse_float=_fraction, parse_int=_whole_number, object_pairs_hook=hook)


def _whole_number(text: str) -> int | Decimal:
    try:
        return int(text)
    except ValueError:
        return Decimal(text)


_decoder = json.JSONDecoder(parse_float=_fraction)
_strict_decoder = json.JSONDecoder(parse_float=_fraction, object_pairs_hook=_unique_members)
