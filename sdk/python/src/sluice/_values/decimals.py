"""Gives a `Decimal` the digits that its JSON has. By way of a float, 10.50 would arrive as 10.5."""

from decimal import Decimal
from typing import Any

from .binary import Places, Schemas, WithOwnSpellings
from .classes import nodes_of
from .json import Verbatim


class _WithDecimals(WithOwnSpellings):
    def decimal_schema(self, schema: Any) -> dict[str, Any]:
        return {"type": "string", "decimal": True}

    def ser_schema(self, schema: Any) -> None:
        return None


class DecimalPlaces(Places):
    """Where one type has a `Decimal`, and no float beside it."""

    generator = _WithDecimals

    def scaled(self, document: Any, stored: Any, schemas: Schemas | None = None) -> Any:
        """Takes what `decode` and `decode_stored` have made of one text."""
        schemas = self._root if schemas is None else schemas
        if isinstance(document, dict):
            return {name: self.scaled(each, stored[name], self._at(schemas, name)) for name, each in document.items()}
        if isinstance(document, list):
            return [self.scaled(item, stored[index], self._at(schemas, index)) for index, item in enumerate(document)]
        kinds = {"decimal" if "decimal" in schema else str(schema.get("type")) for schema in schemas}
        is_decimal = isinstance(stored, Verbatim) and "decimal" in kinds and "number" not in kinds
        return Decimal(stored.text) if is_decimal else document


def decimals_in(core_schema: Any, by_alias: bool) -> DecimalPlaces | None:
    has_any = any(node["type"] == "decimal" for _, node in nodes_of(core_schema))
    return DecimalPlaces(core_schema, by_alias) if has_any else None
