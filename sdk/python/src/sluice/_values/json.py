"""JSON that keeps a value's meaning, or refuses the value.

A workflow's input and a step's input are recognised by their JSON. If two different values had the same JSON,
a repair would reuse a step that was made from stale data, and an id would report another input's commit.

A fraction may be money, so it is decoded as a `Decimal`. A float that code hands to other code is *marked*, as in
`0.5e0`, and comes back as a float. See journal/exact-decimals.md.
"""

import dataclasses
import functools
import json
import math
from collections import deque
from collections.abc import Callable, Mapping
from decimal import Decimal
from typing import Any

import pydantic

from . import exact
from .binary import to_base64, with_base64
from .parts import Path, has_fields, members, types_in
from .untyped import Field

Omit = Callable[[pydantic.BaseModel, str], bool]
"""Says whether a model's field that is not set is left out of its JSON, so that it is loaded as not set."""

_PLAIN_SCALARS = (type(None), str, int, float, bool, Decimal)
EXACT_SCALARS = frozenset({str, int, bool})
"""Most parts of a large value have one of these types, and need none of the checks."""
_FLOAT_MARK = "e0"
_MAX_SHIFT = 64  # the zeros that a number may gain by losing its exponent
_SAFE_DIGITS = 15  # a longer integer is a bigint to JavaScript
_scalar = json.JSONEncoder(ensure_ascii=False, allow_nan=False).encode
_string = json.encoder.encode_basestring


class Verbatim:
    """JSON that `encode` takes as it is."""

    def __init__(self, text: str):
        self.text = text


def encode(value: Any, *, ordered: bool = False, marked: bool = False) -> str:
    """Returns JSON that is the same for equal values, so that a repair recognises its calls.

    With `ordered` a mapping keeps its order, which code that gets it back can see. With `marked` a float is marked.
    """
    if isinstance(value, str):
        return _string(value)
    if value is None:
        return "null"
    if type(value) is int:
        return str(value)
    if type(value) is dict:
        return _object(value, ordered, marked)
    if isinstance(value, int | float):
        text = _scalar(value)
        return f"{Decimal(text):f}{_FLOAT_MARK}" if marked and isinstance(value, float) else text
    if isinstance(value, Decimal):
        if not value.is_finite():
            raise ValueError(f"{value!r} cannot be sent as JSON")
        return _without_exponent(value)
    if isinstance(value, list | tuple):
        return "[" + ",".join(encode(item, ordered=ordered, marked=marked) for item in value) + "]"
    if isinstance(value, Mapping):
        return _object(value, ordered, marked)
    if isinstance(value, Verbatim):
        return value.text
    if isinstance(value, bytes):
        return _string(to_base64(value))
    return encode(fields_of(value), ordered=ordered, marked=marked)


def _without_exponent(number: Decimal) -> str:
    """Keeps the rules of internal/jsonvalue/plain.go."""
    text = str(number)
    if "E" not in text.upper() or abs(number.adjusted()) > _MAX_SHIFT:
        return text
    text = f"{number:f}"
    return f"{text}.0" if "." not in text and number.adjusted() >= _SAFE_DIGITS else text


def kept_decimals(document: Any) -> Any:
    """Prepares a step's result for `encode`, so that `Decimal("100")` does not come back as an `int`."""
    if isinstance(document, Decimal) and (text := encode(document)).lstrip("-").isdigit():
        return Verbatim(f"{text}E0")
    if isinstance(document, list):
        return list(map(kept_decimals, document))
    if isinstance(document, Mapping):
        return {name: kept_decimals(member) for name, member in document.items()}
    return document


def _object(value: Mapping[Any, Any], ordered: bool, marked: bool) -> str:
    for key in value:
        if not isinstance(key, str):
            raise TypeError("the keys of a JSON object must be strings: convert them with str()")
    keys = value if ordered else sorted(value)
    texts = [f"{_string(key)}:{encode(value[key], ordered=ordered, marked=marked)}" for key in keys]
    return "{" + ",".join(texts) + "}"


def is_plain(value: Any) -> bool:
    """Reports whether JSON gives a value back with the very same types, frozen or not. Its floats need marks."""
    if type(value) in _PLAIN_SCALARS:
        return True
    value = value._thawed() if hasattr(type(value), "_thawed") else value
    if type(value) is dict:
        return all(type(key) is str and is_plain(member) for key, member in value.items())
    return type(value) is list and all(map(is_plain, value))


def encode_input(value: Any, *, ordered: bool = False) -> str:
    """Returns the JSON by which an id knows its input. `Reject(1)` must not be told of the commit of `Approve(1)`."""
    text, types = encode(value, ordered=ordered), [] if is_plain(value) else types_in(value)
    return encode({"$types": types, "input": Verbatim(text)}) if types else text


def fields_of(value: Any) -> Any:
    if dataclasses.is_dataclass(value) and not isinstance(value, type):
        return {field.name: getattr(value, field.name) for field in dataclasses.fields(value)}
    if hasattr(value, "model_dump"):  # a Pydantic model
        return dump_model(value, by_alias=None)
    raise TypeError(f"a {type(value).__name__} cannot be sent as JSON: convert it to dicts, lists, strings and numbers")


def dump_model(model: Any, omit: Omit | None = None, *, by_alias: bool | None) -> Any:
    """Returns a Pydantic model's JSON. If `by_alias` is None, the model chooses its fields' names."""
    model = with_base64(model)
    dumped = model.model_dump(mode="json", by_alias=False)
    _check_dump(model, dumped, type(model).__name__)
    return _tidy(model, dumped if by_alias is False else model.model_dump(mode="json", by_alias=by_alias), omit)


def dump_fields(model: pydantic.BaseModel, otherwise: Callable[[Any], Any]) -> dict[str, Any]:
    """Is `dump_model` for a model that it refuses. A field that would lose a part gets what `otherwise` makes of it."""
    fields, spelled, kind = {}, with_base64(model), type(model)
    for name in [*dict(iter(model)), *kind.model_computed_fields]:
        if getattr(kind.model_fields.get(name), "exclude", False):
            continue
        try:
            dumped = spelled.model_dump(mode="json", by_alias=False, include={name}).get(name)
            _check_dump(getattr(spelled, name), dumped, name)
            fields[name] = _tidy(getattr(spelled, name), dumped, None, Field(spelled, name))
        except (TypeError, ValueError):
            fields[name] = otherwise(getattr(model, name))
    return fields


def _tidy(value: Any, dumped: Any, omit: Omit | None, field: Field | None = None, path: Path = ()) -> Any:
    """Sorts the sets in Pydantic's dump of a value, so that every process spells it alike, and applies `omit`.

    `field` is the nearest one around the value, and `path` is the value's place in that. Pydantic makes a string of
    every `Decimal`. It is a number again if no type would convert it back.
    """
    if type(value) in EXACT_SCALARS:
        return dumped
    if isinstance(value, Decimal) and field and dumped == str(value) and field.is_untyped(path):
        return value
    if not isinstance(dumped, list | dict):
        return dumped
    if isinstance(value, pydantic.RootModel):
        return _tidy(value.root, dumped, omit, Field(value, "root"))
    if isinstance(dumped, list):
        if not isinstance(value, list | tuple | deque | set | frozenset) or len(value) != len(dumped):
            return dumped  # a serializer has given it another shape
        pairs = list(zip(value, dumped, strict=True))
        if isinstance(value, set | frozenset):
            pairs.sort(key=lambda pair: encode(_tidy(pair[0], pair[1], None)))
        return [_tidy(item, its, omit, field, (*path, index)) for index, (item, its) in enumerate(pairs)]
    if isinstance(value, Mapping) and len(value) == len(dumped):
        names = value if value.keys() == dumped.keys() else dumped
        named = zip(names, value.values(), strict=True)
        return {name: _tidy(member, dumped[name], omit, field, (*path, str(name))) for name, member in named}
    fields, dumped = type(value).model_fields if isinstance(value, pydantic.BaseModel) else {}, dict(dumped)
    for name, member in members(value) if has_fields(value) else ():
        key = name if name in dumped else getattr(fields.get(str(name)), "serialization_alias", None)
        if omit and name in fields and name not in value.model_fields_set and omit(value, str(name)):
            dumped.pop(key, None)
        elif key in dumped:
            dumped[key] = _tidy(member, dumped[key], omit, Field(value, str(name)))
    return dumped


def _check_dump(value: Any, dumped: Any, path: str) -> None:
    """Refuses a Pydantic model whose dump leaves something out, as it does for secrets and for excluded fields."""
    if type(value) in EXACT_SCALARS and dumped is not None:
        return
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


def decode(text: str) -> Any:
    """Parses JSON. A fraction becomes a `Decimal` with the digits that it has, unless it is marked as a float."""
    return _parse(_decoder, text)


def decode_floats(text: str, *, unique_names: bool = False) -> Any:
    """Is `decode` for a framework, which expects floats. Only a number that a float would round is a `Decimal`."""
    return _parse(_strict_float_decoder if unique_names else _float_decoder, text)


def float_if_exact(number: str | Decimal) -> float | Decimal:
    rounded, whole = float(number), exact.Decimal(number)
    return rounded if whole == rounded else whole


def decode_stored(text: str) -> Any:
    """Parses JSON that is only to be encoded again. Each fraction keeps its text, so 10.50 does not become 10.5."""
    return json.loads(text or "null", parse_float=Verbatim, parse_int=_whole_number)


def same_value(a: str, b: str) -> bool:
    """Compares two JSON texts as a service would: 1 is 1.0, but is not true."""
    return Compared(a).same_value(Compared(b))


class Compared:
    """A JSON text that is parsed once at most, however many others it is compared with."""

    def __init__(self, text: str):
        self.text = text

    def same_value(self, other: "Compared") -> bool:
        return self.text == other.text or bool(self._value == other._value)

    def same_but_for_nulls(self, other: "Compared") -> bool:
        """Is for a service that takes a null member for an omitted one."""
        return self.text == other.text or bool(self._without_nulls == other._without_nulls)

    @functools.cached_property
    def _value(self) -> Any:
        return _comparable(self.text)

    @functools.cached_property
    def _without_nulls(self) -> Any:
        return _comparable(self.text, _drop_nulls) if "null" in self.text else self._value


def _drop_nulls(members: dict[str, Any]) -> dict[str, Any]:
    return {name: member for name, member in members.items() if member is not None}


def _comparable(text: str, hook: Callable[[dict[str, Any]], Any] | None = None) -> Any:
    def number(digits: str) -> tuple[Decimal]:
        return (Decimal(digits),)  # in a tuple, because Python's True equals 1

    return json.loads(text, parse_int=number, parse_float=number, object_hook=hook)


def _unique_members(pairs: list[tuple[str, Any]]) -> dict[str, Any]:
    if len(dict(pairs)) < len(pairs):
        raise ValueError("an object has the same name twice")
    return dict(pairs)


def _fraction(text: str) -> float | Decimal:
    return float_if_exact(text) if text.endswith(_FLOAT_MARK) else exact.Decimal(text)


def _parse(decoder: json.JSONDecoder, text: str) -> Any:
    if not text or text == "null":
        return None
    try:
        return decoder.decode(text)
    except ValueError:  # `int` refuses over 4,300 digits, which would hide the commit of another language's result
        hook = decoder.object_pairs_hook
        return json.loads(text, parse_float=decoder.parse_float, parse_int=_whole_number, object_pairs_hook=hook)


def _whole_number(text: str) -> int | Decimal:
    try:
        return int(text)
    except ValueError:
        return Decimal(text)


_decoder = json.JSONDecoder(parse_float=_fraction)
_float_decoder = json.JSONDecoder(parse_float=float_if_exact)
_strict_float_decoder = json.JSONDecoder(parse_float=float_if_exact, object_pairs_hook=_unique_members)
