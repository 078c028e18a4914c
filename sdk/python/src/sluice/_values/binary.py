"""`bytes` as every SDK spells them: standard base64, with padding, in a string.

Pydantic takes them for UTF-8 unless each model says otherwise, and no caller can overrule a model. So they are
converted on their way in and out, at the places that the type's JSON Schema gives. A field that has a spelling of its
own, such as a serializer or `Base64Bytes`, keeps that.
"""

import base64
import copy
import functools
from collections import deque
from collections.abc import Iterable, Iterator, Mapping
from typing import Any

import pydantic
from pydantic.json_schema import GenerateJsonSchema

from .classes import nodes_of
from .parts import has_fields, members

Schemas = list[dict[str, Any]]  # those that a value at one place may have


def to_base64(value: bytes) -> str:
    return base64.b64encode(value).decode()


class WithBase64(GenerateJsonSchema):
    """Makes the schemas that the cluster and models are shown."""

    def bytes_schema(self, schema: Any) -> dict[str, Any]:
        if self._config.ser_json_bytes != self._config.val_json_bytes:
            raise TypeError(
                "bytes would be read back as others: set ser_json_bytes and val_json_bytes alike, or neither"
            )
        if self._config.ser_json_bytes != "utf8":
            return super().bytes_schema(schema)
        return {"type": "string", "contentEncoding": "base64"}


class WithOwnSpellings(WithBase64):
    def ser_schema(self, schema: Any) -> dict[str, Any] | None:
        return {"type": "string", "own": True} if schema["type"] == "function-plain" else None

    def handle_invalid_for_json_schema(self, schema: Any, error_info: str) -> dict[str, Any]:
        return {}

    def default_schema(self, schema: Any) -> dict[str, Any]:
        return self.generate_inner(schema["schema"])


class Places:
    """Where one type has bytes."""

    generator = WithOwnSpellings

    def __init__(self, core_schema: Any, by_alias: bool):
        schema = self.generator(by_alias).generate(core_schema, "serialization")
        self._definitions = schema.get("$defs", {})
        self._root = list(self._choices([schema]))

    def require_unambiguous(self, what: str) -> None:
        pending, seen = [self._root], set()
        for schemas in pending:
            if (identity := frozenset(map(id, schemas))) in seen:
                continue
            seen.add(identity)
            if len({_is_bytes(schema) for schema in schemas if schema.get("type", "string") == "string"}) > 1:
                raise TypeError(f"{what} has bytes where it may have a string, and JSON cannot tell them apart")
            if any(_is_bytes(schema.get("propertyNames", {})) for schema in schemas):
                raise TypeError(f"{what} has bytes as the keys of a dict: use strings")
            steps: set[str | int] = {"", *range(1 + max((len(s.get("prefixItems", ())) for s in schemas), default=0))}
            steps.update(name for schema in schemas for name in schema.get("properties", ()))
            pending += [self._at(schemas, step) for step in steps]

    def decoded(self, document: Any, schemas: Schemas | None = None) -> Any:
        """Returns some JSON with bytes in place of their base64, or raises a `ValueError`."""
        schemas = self._root if schemas is None else schemas
        if isinstance(document, dict):
            return {name: self.decoded(member, self._at(schemas, name)) for name, member in document.items()}
        if isinstance(document, list):
            return [self.decoded(item, self._at(schemas, index)) for index, item in enumerate(document)]
        if isinstance(document, str) and any(map(_is_bytes, schemas)):
            try:
                return base64.b64decode(document, validate=True)
            except ValueError as error:
                raise ValueError(f"bytes must be standard base64, and {document!r:.40} is not: {error}") from None
        return document

    def encoded(self, value: Any, schemas: Schemas | None = None) -> Any:
        """Returns a value whose bytes are their own base64. Only the objects around those are copied."""
        schemas = self._root if schemas is None else schemas
        if any("own" in schema for schema in schemas):
            return value
        if isinstance(value, bytes):
            has_spelling = any(schema.get("type") == "string" and not _is_bytes(schema) for schema in schemas)
            return value if has_spelling else base64.b64encode(value)
        old = list(enumerate(value) if isinstance(value, set | frozenset) else members(value))
        new = [self.encoded(part, self._at(schemas, step)) for step, part in old if not _is_root(value)]
        new = [self.encoded(value.root, schemas)] if _is_root(value) else new
        return value if all(ours is part for ours, (_, part) in zip(new, old, strict=True)) else with_parts(value, new)

    def _at(self, schemas: Schemas, step: str | int) -> Schemas:
        if isinstance(step, str):
            found = [s.get("properties", {}).get(step) or _other_members(s) for s in schemas]
        else:
            found = [(s.get("prefixItems", [])[step:] or [s.get("items")])[0] for s in schemas]
        return list(self._choices(found))

    def _choices(self, schemas: Iterable[Any]) -> Iterator[dict[str, Any]]:
        for schema in schemas:
            if not isinstance(schema, dict):
                continue
            if "$ref" in schema:
                yield from self._choices([self._definitions.get(schema["$ref"].rpartition("/")[2])])
            elif choices := schema.get("anyOf") or schema.get("oneOf"):
                yield from self._choices(choices)
            else:
                yield schema


def places_in(core_schema: Any, by_alias: bool, kinds: Iterable[str] = ("bytes",)) -> Places | None:
    has_any = any(node["type"] in kinds for _, node in nodes_of(core_schema))
    return Places(core_schema, by_alias) if has_any else None


def with_base64(model: Any) -> Any:
    """Prepares a Pydantic model for its dump."""
    places = _places_of(type(model)) if isinstance(model, pydantic.BaseModel) else None
    return places.encoded(model) if places else model


@functools.lru_cache(maxsize=1024)
def _places_of(model: Any) -> Places | None:
    return places_in(model.__pydantic_core_schema__, False, ("bytes", "any"))


def _is_bytes(schema: dict[str, Any]) -> bool:
    return schema.get("contentEncoding") == "base64"


def _is_root(value: Any) -> bool:
    return isinstance(value, pydantic.RootModel)


def _other_members(schema: dict[str, Any]) -> Any:
    return next(iter(schema.get("patternProperties", {}).values()), schema.get("additionalProperties"))


def with_parts(value: Any, parts: list[Any]) -> Any:
    if has_fields(value):
        twin = copy.copy(value)
        extra = getattr(twin, "__pydantic_extra__", None) or {}
        for (name, _), part in zip(members(value), parts, strict=True):
            if name in extra:
                extra[name] = part
            else:
                object.__setattr__(twin, str(name), part)
        return twin
    if isinstance(value, Mapping):
        return dict(zip(value, parts, strict=True))
    if hasattr(value, "_make"):
        return value._make(parts)
    return next(kind for kind in (list, tuple, set, frozenset, deque) if isinstance(value, kind))(parts)
