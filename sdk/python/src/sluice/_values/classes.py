"""What Pydantic's schema of a type says about the classes within it."""

import functools
from collections.abc import Iterator, Mapping
from datetime import date
from typing import Any, NamedTuple

import pydantic

_NOT_FIXED = ("PathType", "TypeAdapter")  # one looks at the disk, and the other may hold any validator


class Field(NamedTuple):
    owner: type
    name: str
    read_as: list[str]  # the members in which Pydantic looks for it by alias, in its order
    written_as: str
    schema: Mapping[str, Any]


def nodes_of(schema: Any, owner: type = dict) -> Iterator[tuple[type, dict[str, Any]]]:
    """Yields each part of a core schema, with the nearest class around it."""
    if isinstance(schema, list | tuple):
        for each in schema:
            yield from nodes_of(each, owner)
    elif isinstance(schema, dict) and not isinstance(schema.get("type"), str):  # fields or choices, by name
        yield from nodes_of(list(schema.values()), owner)
    elif isinstance(schema, dict):
        owner = schema["cls"] if isinstance(schema.get("cls"), type) else owner
        yield owner, schema
        yield from nodes_of([each for key, each in schema.items() if key not in ("metadata", "default")], owner)


def fields_in(schema: Any) -> Iterator[Field]:
    for owner, node in nodes_of(schema):
        if node["type"] in ("model-fields", "typed-dict", "dataclass-args"):
            fields = node["fields"]
            for name, field in fields.items() if isinstance(fields, dict) else ((f["name"], f) for f in fields):
                read_as = _heads(field.get("validation_alias") or name)
                yield Field(owner, name, read_as, field.get("serialization_alias") or name, field)


def _heads(alias: Any) -> list[str]:
    """An alias is a name, a path, or a choice of paths."""
    if isinstance(alias, str):
        return [alias]
    return [path[0] for path in alias] if isinstance(alias[0], list) else [alias[0]]


def is_users_code(node: dict[str, Any]) -> bool:
    """Reports whether a part of a core schema hands what it loads to a validator, or to a class's own code."""
    if node.get("post_init") or node.get("custom_init"):
        return True
    return node["type"] in ("no-info", "with-info") and not _is_pydantics_own(node["function"])


def _is_pydantics_own(function: Any) -> bool:
    """Pydantic wraps a `Predicate`, a `@validator` and a bound on a union in functions of its own."""
    held = [cell.cell_contents for cell in getattr(function, "__closure__", None) or ()]
    if isinstance(function, functools.partial):
        function, held = function.func, [*function.args, *function.keywords.values()]
    is_pydantics = (getattr(function, "__module__", None) or "").partition(".")[0] == "pydantic"
    if not is_pydantics or getattr(function, "__qualname__", "").startswith(_NOT_FIXED):
        return False
    checks = [getattr(each, "func", each) for each in held if not isinstance(each, type)]
    return not any(isinstance(each, date) or (callable(each) and not _is_pydantics_own(each)) for each in checks)


def require_sendable(schema: Any, what: str) -> None:
    """Refuses a result's type if JSON never holds all of it. By the time that a value showed that, the work is done."""
    for owner, node in nodes_of(schema):
        serializer = getattr(node.get("serialization", {}).get("function"), "__name__", "")
        if serializer.startswith("_serialize_secret"):
            raise TypeError(f"{what} cannot be sent, since the JSON of a secret is asterisks: use str or bytes")
        if node["type"] == "generator":
            raise TypeError(f"{what} cannot be sent, since an iterable's code has not run: use a list")
        if node.get("serialization_exclude") and node["schema"]["type"] != "default":
            raise TypeError(f"{what} cannot be sent, since the JSON of {owner.__name__} excludes a required field")
        if _is_bytes(node) and not _can_spell_bytes(owner, node.get("serialization", {})):
            raise TypeError(f"{what} cannot be sent, since bytes may have only a plain serializer, on a model's field")


def _is_bytes(node: dict[str, Any]) -> bool:
    is_validator = node["type"].startswith("function-") and "schema" in node
    return _is_bytes(node["schema"]) if is_validator else bool(node["type"] == "bytes")


def _can_spell_bytes(owner: type, serializer: dict[str, Any]) -> bool:
    """Outside a model, bytes are base64 whatever their serializer. One that wraps would be given that base64."""
    if serializer.get("type") == "function-plain" and not issubclass(owner, pydantic.BaseModel):
        return isinstance(getattr(serializer["function"], "__self__", None), pydantic.EncodedBytes)
    return serializer.get("type") != "function-wrap"


def require_storable(schema: Any, what: str) -> None:
    """Refuses a record's type unless its classes are frozen, and each field has one name in JSON."""
    for owner, node in nodes_of(schema):
        if node["type"] in ("model", "dataclass") and not _is_frozen(owner):
            name = owner.__name__
            line = f"class {name}(BaseModel, frozen=True)" if node["type"] == "model" else "@dataclass(frozen=True)"
            raise TypeError(f"{name} is in {what}, which is read-only: declare it with {line}, and write with update")
    for field in fields_in(schema):
        place = f"{field.owner.__name__}.{field.name}"
        if field.read_as[0] != field.written_as:
            raise TypeError(
                f"{place} is read as {field.read_as[0]} and written as {field.written_as}: give it one alias"
            )
        if issubclass(field.owner, dict) and field.written_as != field.name:
            raise TypeError(f"{place} is the key of a dict in {what}, so it cannot have an alias")


def _is_frozen(kind: Any) -> bool:
    is_model = issubclass(kind, pydantic.BaseModel)
    return bool(kind.model_config.get("frozen") if is_model else kind.__dataclass_params__.frozen)
