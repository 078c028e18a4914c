"""Tells where a type wants a float. Everywhere else a fraction stays a `Decimal`, with the digits that its JSON has."""

from collections.abc import Callable, Mapping
from decimal import Decimal
from typing import Any

from . import exact
from .binary import Places, Schemas, WithOwnSpellings, with_parts
from .json import EXACT_SCALARS, Verbatim, encode, float_if_exact
from .parts import members


class _WithDecimals(WithOwnSpellings):
    def decimal_schema(self, schema: Any) -> dict[str, Any]:
        return {"decimal": True}

    def json_or_python_schema(self, schema: Any) -> dict[str, Any]:
        is_json_value = schema["json_schema"]["type"] == "any"  # which takes no `Decimal`, at any depth
        return {"type": "number", "throughout": True} if is_json_value else super().json_or_python_schema(schema)

    def ser_schema(self, schema: Any) -> None:
        return None


class Fractions(Places):
    """A place is *exact* if it may hold a `Decimal`, or has no type. It *wants a float* if it is a number otherwise."""

    generator = _WithDecimals

    def as_typed(self, document: Any) -> Any:
        """Takes what `decode` has made, and converts the fractions in the places that want a float."""
        return self._map(document, self._root, _as_typed)

    def marked(self, document: Any) -> Any:
        """Takes what is about to be encoded, and marks the floats in the exact places. The others need no mark."""
        return self._map(document, self._root, _marked)

    def restored(self, value: Any, written: Any, schemas: Schemas | None = None) -> Any:
        """Takes what a framework has loaded from `written`, and makes a `Decimal` of each float in an exact place."""
        schemas = self._root if schemas is None else schemas
        if type(value) is float and isinstance(written, float | Decimal) and value == float(written):
            return exact.Decimal(str(written)) if _is_exact(schemas) else value
        if not isinstance(written, dict | list):
            return value
        given, old = dict(members(written)), list(members(value))
        new = [self.restored(part, given.get(step), self._at(schemas, step)) for step, part in old]
        return value if all(ours is part for ours, (_, part) in zip(new, old, strict=True)) else with_parts(value, new)

    def _map(self, document: Any, schemas: Schemas, convert: Callable[[Any, Schemas], Any]) -> Any:
        if isinstance(document, float | Decimal):
            return convert(document, schemas)

        def at(step: str | int, part: Any) -> Any:
            return part if type(part) in EXACT_SCALARS else self._map(part, self._at(schemas, step), convert)

        if isinstance(document, list):
            return [at(index, item) for index, item in enumerate(document)]
        return {name: at(name, each) for name, each in document.items()} if isinstance(document, Mapping) else document

    def _at(self, schemas: Schemas, step: str | int) -> Schemas:
        return [schema for schema in schemas if "throughout" in schema] or super()._at(schemas, step)


def _is_exact(schemas: Schemas) -> bool:
    return not schemas or not all({"type", "enum", "const"} & schema.keys() for schema in schemas)


def _wants_float(schemas: Schemas) -> bool:
    """An `int` or a `str` does not. Its validator may compute with the fraction, as `int(total * 100)` does."""
    constants = [each for schema in schemas for each in schema.get("enum", [schema.get("const")])]
    is_number = any(schema.get("type") == "number" for schema in schemas) or float in map(type, constants)
    return is_number and not _is_exact(schemas)


def _as_typed(number: float | Decimal, schemas: Schemas) -> Any:
    if not isinstance(number, float):
        if any("decimal" in schema for schema in schemas):
            return Decimal(number)  # a union with a float takes only the very class for its `Decimal`
        return float_if_exact(number) if _wants_float(schemas) else number
    return number if _is_exact(schemas) or _wants_float(schemas) else exact.Decimal(repr(number))


def _marked(number: float | Decimal, schemas: Schemas) -> Any:
    return Verbatim(encode(number, marked=True)) if _is_exact(schemas) else number
