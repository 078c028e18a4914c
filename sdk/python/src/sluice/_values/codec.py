"""The way between one type's values and JSON. Pydantic does the work."""

import contextlib
import copy
import dataclasses
import re
from collections import Counter, deque
from collections.abc import Mapping
from datetime import datetime
from decimal import Decimal
from typing import Any

import pydantic
import pydantic_core

from .binary import WithBase64, places_in, to_base64
from .classes import fields_in, nodes_of
from .decimals import Fractions
from .difference import as_declared, difference, has_long_number, rounded_number
from .json import EXACT_SCALARS, Omit, decode, dump_model, encode, is_plain
from .parts import holds_itself, parts, unset_fields

HOW_TO_KEEP = (
    "use plain JSON, or a type that restores it. The members of a union need a Literal field to tell them apart, "
    "and a validator must leave its own result as it is"
)

FRACTION = re.compile(r"\d[.eE]")

Aliases = Mapping[tuple[type, str], str]
"""By its class and its name, each field that has another name in JSON."""


class DoesNotFit(ValueError):
    """A value's JSON cannot be loaded as its type."""


class Misnamed(ValueError):
    """Some JSON has a field under its other name. Pydantic would ignore that, and give the field its default."""


class Codec:
    """One type. Making it raises a `TypeError` if the type has no form in JSON.

    A field has one name in JSON. That is its alias where others have chosen the names, as in a record or a
    service's answer. Where Sluice publishes the schema, it is the field's own name.

    With `for_code` the JSON goes only to other code, and not to a store, so a float with no type is marked.
    """

    def __init__(
        self,
        kind: Any,
        what: str = "a value",
        *,
        omit: Omit | None = None,
        ordered: bool = False,
        by_alias: bool = False,
        for_code: bool = False,
    ):
        self._for_code = for_code
        self.kind, self.what, self._omit, self._ordered, self._by_alias = kind, what, omit, ordered, by_alias
        try:
            self._adapter: pydantic.TypeAdapter[Any] = pydantic.TypeAdapter(kind)
            self.schema = self._adapter.json_schema(by_alias=by_alias, schema_generator=WithBase64)
        except (pydantic.PydanticUserError, pydantic.PydanticUndefinedAnnotation) as error:
            cure = "use a dataclass, a Pydantic model, or dicts, lists, strings and numbers"
            if getattr(error, "code", None) == "typed-dict-version":
                cure = "before Python 3.12, import TypedDict from typing_extensions, and not from typing"
            raise TypeError(f"{what} cannot be sent as JSON, since its type is {kind!r}: {cure}") from error
        self.core_schema = self._adapter.core_schema
        self._bytes = places_in(self.core_schema, by_alias)
        self.fractions = Fractions(self.core_schema, by_alias)
        self.has_bytes = self._bytes is not None
        if self._bytes:
            self._bytes.require_unambiguous(what)
        fields = list(fields_in(self.core_schema))
        self._aliases: Aliases | None = None
        self._right_names = {alias: field.name for field in fields for alias in field.read_as if alias != field.name}
        if by_alias:
            self._aliases = {(f.owner, f.name): f.written_as for f in fields if f.written_as != f.name}
            self._right_names = {field.name: field.read_as[0] for field in fields if field.name not in field.read_as}

    def dump(self, value: Any, *, whole: bool = False) -> str:
        """Raises a `TypeError` or a `ValueError` if JSON would lose a part of the value. `whole` omits no field."""
        document = self.whole(value) if whole else self.shortened(value)
        text = encode(document, ordered=self._ordered)
        if self._for_code and FRACTION.search(text):
            text = encode(self.fractions.marked(document), ordered=self._ordered)
        return text.encode().decode()  # bad Unicode must fail here, and not on the stream

    def whole(self, value: Any) -> Any:
        return plain(value, models=True, aliases=self._aliases)

    def shortened(self, value: Any) -> Any:
        """Returns a value's JSON without the fields that may be omitted, unless only those tell it from another value.

        In `Booked | Waitlisted`, a `Waitlisted()` with no member would be loaded as a `Booked`.
        """
        short = plain(value, models=True, omit=self._omit, aliases=self._aliases)
        if not self._omit or not unset_fields(value) or self._restores(short, value):
            return short
        whole = self.whole(value)
        return whole if self._restores(whole, value) else short

    def _restores(self, document: Any, value: Any) -> bool:
        try:
            back = self.load(encode(document, ordered=self._ordered))
            return not difference(as_declared(value, self.kind), back, "", plain)
        except Exception:  # which whoever loads it will report
            return False

    def load(self, text: str, replacing: Mapping[str, Any] | None = None) -> Any:
        """Raises a `ValueError` if the JSON does not fit the type. `replacing` has values for some of its members."""
        loaded = self._validate(self._document(text) | replacing if replacing else self._document(text))
        if any(f'"{name}"' in text for name in self._right_names):
            for name in sorted(self._unknown_names(text) & self._right_names.keys()):
                raise Misnamed(f"it has the member {name}, whose name in JSON is {self._right_names[name]}")
        if has_long_number(text) and (number := rounded_number(self._document(text), loaded)) is not None:
            raise ValueError(f"a float would round {number}: declare it as a Decimal")
        return loaded

    def require_whole(self, text: str) -> None:
        """Raises a `ValueError` if some JSON that loads has a member, at any depth, which the type would drop."""
        if unknown := self._unknown_names(text):  # which a model with extra="allow" keeps
            dropped = _names_in(decode(text)) - _names_in(self.load(text))
            for name in sorted(unknown & dropped.keys() - self._computed_names()):
                raise ValueError(f"its type has no member {name}")

    def _computed_names(self) -> set[str]:
        return {node["property_name"] for _, node in nodes_of(self.core_schema) if node["type"] == "computed-field"}

    def _unknown_names(self, text: str) -> set[str]:
        try:
            self._validate(self._document(text), extra="forbid")
        except pydantic.ValidationError as error:
            kinds = ("extra_forbidden", "unexpected_keyword_argument")
            return {str(each["loc"][-1]) for each in error.errors() if each["type"] in kinds}
        return set()

    def _document(self, text: str) -> Any:
        document = self.fractions.as_typed(decode(text)) if FRACTION.search(text) else decode(text)
        return self._bytes.decoded(document) if self._bytes else document

    def _validate(self, document: Any, **options: Any) -> Any:
        return self._adapter.validate_python(document, by_alias=self._by_alias, by_name=not self._by_alias, **options)

    def round_trip(self, value: Any, what: str = "") -> tuple[str, Any]:
        """Returns a value's JSON, and what that loads as. Raises a `TypeError` if that is another value."""
        text, what = self.dump(value), what or self.what
        if type(value) is self.kind and self.kind in (str, int, bool):
            return text, value
        try:
            back = self.load(text)
        except ValueError as error:
            raise DoesNotFit(str(error)) from error
        changed = difference(as_declared(value, self.kind), back, what, plain)
        # What the type would make of a value anyway is no change, as when a dict is given for a dataclass.
        if changed and not is_plain(value):
            with contextlib.suppress(TypeError, ValueError):
                if not difference(self._validate(copy.deepcopy(value)), back, what, plain):
                    return text, back
            raise TypeError(f"{changed}: {HOW_TO_KEEP}")
        return text, back

    def dump_for_an_undo(self, value: Any) -> str:
        """Returns the JSON of a result that `round_trip` refuses, or "" if an undo could take it for another.

        A tuple or a date with no hint only stays plain JSON. JSON that does not fit is refused when it is loaded.
        """
        try:
            text = self.dump(value)
        except Exception:
            return ""
        with contextlib.suppress(ValueError):
            if difference(value, self.load(text), "", plain, is_its_json):
                return ""
        return text


def _names_in(value: Any) -> Counter[str | int]:
    return Counter(path[-1] for path, _ in parts(value) if path)


def is_its_json(given: Any, back: Any) -> bool:
    if isinstance(given, datetime) and given == back:
        return True
    return is_plain(back) and encode(back) == encode(plain(given, models=True))


def plain(value: Any, *, models: bool = False, omit: Omit | None = None, aliases: Aliases | None = None) -> Any:
    """Replaces dates, enums, UUIDs and the like with their JSON. The rest is left to `encode`, which is stricter.

    With `models` it replaces Pydantic's models too. Their fields have their own names, unless `aliases` is given.
    """
    if value is None or isinstance(value, (str, int, float, Decimal)):
        return value

    def convert(part: Any) -> Any:
        is_scalar = part is None or type(part) in EXACT_SCALARS
        return part if is_scalar else plain(part, models=models, omit=omit, aliases=aliases)

    if type(value) is list:
        return list(map(convert, value))
    if type(value) is dict and all(type(key) is str for key in value):
        return {key: convert(member) for key, member in value.items()}
    if isinstance(value, pydantic.BaseModel):
        return dump_model(value, omit, by_alias=aliases is not None) if models else value
    if isinstance(value, bytes | bytearray | memoryview):
        return to_base64(bytes(value))
    if isinstance(value, list | tuple | deque):
        return [convert(item) for item in value]
    if isinstance(value, set | frozenset):
        if omit:  # its order is that of the whole JSON, so that the two can be compared
            return [convert(item) for item in sorted(value, key=lambda item: encode(plain(item, models=models)))]
        return sorted(map(convert, value), key=encode)  # so that every process spells it alike
    if isinstance(value, Mapping):
        members = {_key(key): convert(member) for key, member in value.items()}
        if len(members) < len(value):
            raise ValueError("two keys of a mapping would be the same in JSON")
        return members
    if dataclasses.is_dataclass(value) and not isinstance(value, type):
        names = [field.name for field in dataclasses.fields(value)]
        spelled = [aliases.get((type(value), name), name) for name in names] if aliases else names
        return {key: convert(getattr(value, name)) for key, name in zip(spelled, names, strict=True)}
    if hasattr(value, "get_secret_value") or hasattr(value, "__next__"):
        return value  # its JSON would be asterisks, or use it up
    try:
        return pydantic_core.to_jsonable_python(value)
    except pydantic_core.PydanticSerializationError:
        return value


def contents_of(value: Any) -> str | None:
    """Returns something that changes when a value is changed in place, if it has JSON."""
    try:
        return None if holds_itself(value) else encode(plain(value), ordered=True)
    except (TypeError, ValueError, RecursionError):
        return None


def _key(key: Any) -> Any:
    key = plain(key)
    return str(key) if type(key) is int else key
