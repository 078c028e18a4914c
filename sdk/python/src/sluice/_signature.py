"""Schemas from type hints, and the way between typed values and JSON. Pydantic does the work."""

import contextlib
import copy
import dataclasses
import functools
import inspect
import typing
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from datetime import datetime
from decimal import Decimal
from typing import Any

import pydantic
import pydantic_core
import typing_extensions  # Pydantic needs its TypedDict before Python 3.12

from ._aliases import Aliases, Spellings
from ._assignment import is_plain
from ._json import Omit, decode, dump_by_name, encode
from ._parts import Unset, copy_unset, mark_unset, parts, types_in, unset_fields
from ._unset import (
    AS_LOADED,
    UNSET,
    Omitted,
    agrees,
    by_content,
    followed,
    only_given,
    outside_the_json,
    put_back,
    split_unset,
    with_unset,
    without_moved,
)
from ._values import as_declared, difference, has_empty_default, is_none, rounded_number, with_defaults

_PLACEHOLDER = "{{sluice:"  # a parameter that holds one cannot be checked, since its value is not known yet

HOW_TO_KEEP = (
    "use plain JSON, or a type that restores it. The members of a union need a Literal field to tell them apart, "
    "and a validator must leave its own result as it is"
)


class DoesNotFit(ValueError):
    """A value's JSON cannot be loaded as its type."""


class Codec:
    """One type. Making it raises a `TypeError` if the type has no form in JSON."""

    def __init__(self, kind: Any, what: str = "a value", *, omit: Omit | None = None, ordered: bool = False):
        self.kind, self._what, self._omit, self._ordered = kind, what, omit, ordered
        try:
            self._adapter: pydantic.TypeAdapter[Any] = pydantic.TypeAdapter(kind)
            self.schema = self._adapter.json_schema(by_alias=False)
        except (pydantic.PydanticUserError, pydantic.PydanticUndefinedAnnotation) as error:
            raise TypeError(
                f"{what} cannot be sent as JSON, since its type is {kind!r}: "
                "use a dataclass, a Pydantic model, or dicts, lists, strings and numbers"
            ) from error
        self._aliases = Aliases(self._adapter.core_schema)

    def dump(self, value: Any, *, whole: bool = False) -> str:
        """Raises a `TypeError` or a `ValueError` if JSON would lose a part of the value. `whole` omits no field."""
        text = encode(plain(value, by_name=True) if whole else self.shortened(value), ordered=self._ordered)
        return text.encode().decode()  # bad Unicode must fail here, and not on the stream

    def shortened(self, value: Any) -> Any:
        """Returns a value's JSON without the fields that may be omitted, unless only those tell it from another value.

        In `Booked | Waitlisted`, a `Waitlisted()` with no member would be loaded as a `Booked`.
        """
        short = plain(value, by_name=True, omit=self._omit)
        if not self._omit or not unset_fields(value) or self._restores(short, value):
            return short
        whole = plain(value, by_name=True)
        return whole if self._restores(whole, value) else short

    def _restores(self, document: Any, value: Any) -> bool:
        try:
            back = self.load(encode(document, ordered=self._ordered))
            return not difference(as_declared(value, self.kind), back, "", plain)
        except Exception:  # which whoever loads it will report
            return False

    def load(self, text: str) -> Any:
        """Raises a `ValueError` if the JSON does not fit the type."""
        loaded = self._adapter.validate_python(decode(text), by_alias=False, by_name=True)
        while self._aliases and self._aliases.add_names(loaded, document := decode(text)):
            text = encode(document, ordered=True)
            loaded = self._adapter.validate_python(document, by_alias=False, by_name=True)
        if self._aliases and self._aliases.left_in(document := decode(text)):
            loaded = self._load_by_alias(document, loaded)
        if (number := rounded_number(text, loaded)) is not None:
            raise ValueError(f"a float would round {number}: declare it as a Decimal")
        return loaded

    def _load_by_alias(self, document: Any, by_name: Any) -> Any:
        if not self._aliases.are_ambiguous(document):
            return self._adapter.validate_python(document, by_alias=True, by_name=True)
        # Pydantic would let an alias win over a name. So the aliases must add nothing, as keys of a dict do not.
        with contextlib.suppress(ValueError, KeyError):
            renamed = self._adapter.validate_python(self._aliases.rename(document), by_alias=False, by_name=True)
            if types_in(renamed) == types_in(by_name):
                return by_name
        raise ValueError("it mixes the names of its fields with their aliases: give each field by its name")

    def round_trip(self, value: Any, what: str = "") -> tuple[str, Any]:
        """Returns a value's JSON, and what that loads as. Raises a `TypeError` if that is another value."""
        text, what = self.dump(value), what or self._what
        try:
            back = self.load(text)
        except ValueError as error:
            raise DoesNotFit(str(error)) from error
        changed = difference(as_declared(value, self.kind), back, what, plain)
        # What the type would make of a value anyway is no change, as when a dict is given for a dataclass.
        if changed and not is_plain(value):
            with contextlib.suppress(TypeError, ValueError):
                if not difference(self._converted(value), back, what, plain):
                    return text, back
            raise TypeError(f"{changed}: {HOW_TO_KEEP}")
        return text, back

    def _converted(self, value: Any) -> Any:
        return self._adapter.validate_python(copy.deepcopy(value), by_alias=False, by_name=True)

    def arranged(self, value: Any, back: Any) -> tuple[Any, Any]:
        """Returns what to send for a value that loads as `back`, and the value whose unset fields go with that.

        Those are listed by their places in what is loaded, and a type may sort or filter a list of models.
        """
        if not (unset := unset_fields(value)):
            return value, value
        loaded = dict(parts(back))
        if not difference(value, back, "", plain):
            if all(tuple(path) in loaded for path, _ in unset):
                return value, value
            copy_unset(value, back)  # the place of a set's item is its `repr`, and JSON changes that of a time's zone
            return value, back
        models = [(path, part) for path, part in parts(value) if isinstance(part, pydantic.BaseModel)]
        if any(difference(model, loaded.get(path), "", plain) for path, model in models):
            with contextlib.suppress(TypeError, ValueError):
                converted = self._converted(value)
                with contextlib.suppress(TypeError, ValueError):  # what a validator makes need not be JSON
                    value = converted if self._restores(self.shortened(converted), converted) else value
                return value, converted
        return value, value

    def dump_for_an_undo(self, value: Any) -> str:
        """Returns the JSON of a result that `round_trip` refuses, or "" if an undo could take it for another.

        A tuple or a date with no hint only stays plain JSON. JSON that does not fit is refused when it is loaded.
        """
        try:
            text = self.dump(value)
        except Exception:
            return ""
        with contextlib.suppress(ValueError):
            if difference(value, self.load(text), "", plain, _is_its_json):
                return ""
        return text


class RecordCodec(Codec):
    """The type of a collection's records, which other workers may have stored by its fields' aliases."""

    def __init__(self, kind: Any, what: str, index: Sequence[str]):
        super().__init__(kind, what, ordered=True)
        self.index = index

    def by_names(self, stored: Any) -> tuple[Any, Spellings | None]:
        """Returns a record under its fields' own names, and where it has those fields if any is under an alias."""
        if not self._aliases or stored is None:
            return stored, None
        try:
            loaded = self.load(encode(stored, ordered=True))
        except (ValueError, KeyError):  # it was read through another type, and is being replaced
            return stored, None
        spellings = Spellings()
        self._aliases.to_names(loaded, named := copy.deepcopy(stored), spellings, set())
        return (stored, None) if named == stored else (named, spellings)

    def by_aliases(self, named: Any, spellings: Spellings, resource: str) -> Any:
        """Undoes `by_names` in a record's new JSON, or raises a `TypeError`."""
        advice = "give the fields the names that the record has, or delete the record before you set it"
        for all_fields in (not spellings.uses_a_name(), False):  # a required field cannot be read by its alias
            with contextlib.suppress(ValueError, LookupError, TypeError):
                document = self._respelled(named, spellings, all_fields)
                break
        else:
            raise TypeError(f"{resource} was read by aliases, and cannot be written back by them: {advice}")
        if lost := [field for field in self.index if field in named and field not in document]:
            raise TypeError(f"{resource} was read by aliases, so the index on {lost[0]} would miss it: {advice}")
        return document

    def _respelled(self, named: Any, spellings: Spellings, all_fields: bool) -> Any:
        value, document = self.load(encode(named, ordered=True)), copy.deepcopy(named)
        self._aliases.to_aliases(value, document, spellings, all_fields=all_fields)
        back = self.load(encode(document, ordered=True))
        for _, part in list(parts([value, back])):
            if isinstance(part, pydantic.BaseModel) and part.model_extra:  # which has the aliases too
                part.model_extra.clear()
        if difference(value, back, "", plain):
            raise ValueError("it would be read as another value")
        return document


def _is_its_json(given: Any, back: Any) -> bool:
    if isinstance(given, datetime) and given == back:
        return True
    return is_plain(back) and encode(back) == encode(plain(given, by_name=True))


def plain(value: Any, *, by_name: bool = False, omit: Omit | None = None) -> Any:
    """Replaces dates, enums, UUIDs and the like with their JSON. The rest is left to `encode`, which is stricter.

    With `by_name` it replaces models too, and ignores their aliases, as `Codec.load` does.
    """
    convert = functools.partial(plain, by_name=by_name, omit=omit)
    if value is None or isinstance(value, str | int | float | Decimal):
        return value
    if isinstance(value, pydantic.BaseModel):
        return dump_by_name(value, omit) if by_name else value
    if isinstance(value, list | tuple):
        return [convert(item) for item in value]
    if isinstance(value, set | frozenset):
        if omit:  # its order is that of the whole JSON, so that the two can be compared
            return [convert(item) for item in sorted(value, key=lambda item: encode(plain(item, by_name=by_name)))]
        return sorted(map(convert, value), key=encode)  # so that every process spells it alike
    if isinstance(value, Mapping):
        members = {_key(key): convert(member) for key, member in value.items()}
        if len(members) < len(value):
            raise ValueError("two keys of a mapping would be the same in JSON")
        return members
    if dataclasses.is_dataclass(value) and not isinstance(value, type):
        return {field.name: convert(getattr(value, field.name)) for field in dataclasses.fields(value)}
    if hasattr(value, "get_secret_value") or hasattr(value, "__next__"):
        return value  # its JSON would be asterisks, or use it up
    try:
        return pydantic_core.to_jsonable_python(value)
    except pydantic_core.PydanticSerializationError:
        return value


def _key(key: Any) -> Any:
    key = plain(key)
    return str(key) if type(key) is int else key


class Signature:
    """A function's parameters as one JSON object, and its result. Fields with a name in `needed` are never omitted."""

    def __init__(self, function: Callable[..., Any], needed: Collection[str] = ()):
        kept = set(needed)
        self._omit: Omit = lambda model, field: field not in kept and has_empty_default(model, field)
        self._signature, name = inspect.signature(function), function.__name__
        hints = typing.get_type_hints(function, include_extras=True)
        fields: dict[str, Any] = {}
        self.parameters: dict[str, Codec] = {}
        for parameter in self._signature.parameters.values():
            if parameter.kind in (parameter.VAR_POSITIONAL, parameter.VAR_KEYWORD):
                raise TypeError(f"{name} takes {parameter}, but a tool's schema needs every parameter by name")
            kind = hints.get(parameter.name, Any)
            self.parameters[parameter.name] = Codec(kind, f"the parameter {parameter.name} of {name}", omit=self._omit)
            optional = parameter.default is not parameter.empty
            fields[parameter.name] = typing.NotRequired[kind] if optional else kind
        self._arguments = Codec(_closed_object(name, fields))
        self.schema = self._arguments.schema
        kept.update(_tags_in(self.schema))
        self.result = Codec(hints.get("return", Any), f"the result of {name}", omit=is_none)

    def dump(self, args: Sequence[Any], kwargs: Mapping[str, Any]) -> tuple[dict[str, Any], str | None]:
        """Names a call's arguments, and says why one does not fit its type, if so. Raises as `Codec.round_trip` does.

        Those that the call leaves out get their defaults where the function runs. The result lists the unset fields.
        """
        arguments, misfit = dict(self._signature.bind(*args, **kwargs).arguments), None
        listed = dict(arguments)
        for name, value in arguments.items():
            try:
                _, back = self.parameters[name].round_trip(value)
                arguments[name], listed[name] = self.parameters[name].arranged(value, back)
            except DoesNotFit as error:
                if _PLACEHOLDER not in self.parameters[name].dump(value):
                    misfit = f"{name}: {error}"
        sent = {name: self.parameters[name].shortened(value) for name, value in arguments.items()}
        return with_unset(sent, listed, _whole(arguments), _whole(listed)) if unset_fields(listed) else sent, misfit

    def misfit(self, text: str) -> str | None:
        """Says why the function could not be given some arguments, whatever their placeholders stand for."""
        arguments, _, omitted = split_unset(decode(text))
        for name, value in arguments.items():
            try:
                if _PLACEHOLDER not in (spelled := encode(value, ordered=True)):
                    loaded = self.parameters[name].load(spelled)
                    if omitted and put_back({name: value}, omitted, _whole({name: loaded})):
                        self.parameters[name].load(encode(value, ordered=True))
            except Exception as error:
                return f"{name}: {error}"
        return None

    def with_defaults(self, arguments: dict[str, Any], *, whole: bool = False) -> dict[str, Any]:
        """Fills in the defaults, so that a call and its undo get the same ones, even if they are made at random.

        With `whole` that includes the empty ones of a model's fields. The result lists the unset fields.
        """
        with contextlib.suppress(TypeError, ValueError):  # a default need not be JSON
            loaded = self.load(encode(arguments)).arguments
            for name, value in loaded.items():
                with contextlib.suppress(TypeError, ValueError):
                    complete = decode(self.parameters[name].dump(value, whole=whole))
                    filled = with_defaults(arguments[name], complete) if name in arguments else complete
                    if not difference(value, self.parameters[name].load(encode(filled)), name, plain):
                        arguments = {**arguments, name: filled}
            bare = split_unset(arguments)[0]
            arguments = with_unset(bare, loaded, _whole(loaded)) if unset_fields(loaded) else bare
        return arguments

    def load(self, text: str) -> inspect.BoundArguments:
        """Raises a `ValueError` if the JSON does not fit the parameters."""
        bound = inspect.BoundArguments(self._signature, self._load(text))
        bound.apply_defaults()
        return bound

    def _load(self, text: str) -> Any:
        if UNSET not in text:
            return self._arguments.load(text)
        arguments, unset, omitted = split_unset(decode(text))
        loaded = self._arguments.load(encode(arguments, ordered=True))
        whole = _whole(loaded)
        mark_unset(loaded, self._placed(unset, omitted, arguments, loaded, whole))
        if omitted and put_back(arguments, omitted, whole):  # this process has another default
            were_unset = unset_fields(loaded)
            loaded = self._arguments.load(encode(arguments, ordered=True))
            mark_unset(loaded, self._placed(unset, omitted, arguments, loaded, _whole(loaded), were_unset))
        return loaded

    def _placed(
        self, unset: Unset, omitted: Omitted, sent: Any, loaded: Any, whole: Any, were_unset: Unset | None = None
    ) -> Unset:
        """Lists the unset fields by their places in what was loaded. `were_unset` is from an earlier load."""
        by_place = without_moved(unset + (were_unset or []), omitted, sent, loaded, whole)
        if AS_LOADED in unset:
            return by_place
        listed = unset + [(path, list(members)) for path, members in omitted]
        for name in whole:
            own = [(path, names) for path, names in listed if path[:1] == [name]]
            if not own or agrees(sent.get(name), whole[name]):
                continue
            with contextlib.suppress(Exception):  # here the field may have no default, and a validator may need it
                twin = {name: self.parameters[name].load(encode(only_given(sent, own)[name], ordered=True))}
                if agrees(plain(twin, by_name=True, omit=lambda *_: True), whole):
                    found = followed(own, sent, twin, whole, _whole(twin))
                else:
                    found = by_content(own, sent, whole, by_place)
                by_place = outside_the_json(own, sent) + found + [each for each in by_place if each[0][:1] != [name]]
        return by_place


def with_own_defaults(bound: inspect.BoundArguments) -> inspect.BoundArguments:
    """Copies the lists, dicts and sets of a workflow's defaults, which all its runs would otherwise share.

    Any other object may be a service, and what is done to a copy of a service is not done at all.
    """
    for name, parameter in bound.signature.parameters.items():
        if bound.arguments[name] is parameter.default:
            bound.arguments[name] = _copy_containers(parameter.default, {})
    return bound


def _copy_containers(value: Any, copies: dict[int, Any]) -> Any:
    if id(value) in copies:
        return copies[id(value)]
    if type(value) is tuple:
        return tuple(_copy_containers(item, copies) for item in value)
    if type(value) is set:
        return set(value)
    if type(value) not in (list, dict):
        return value
    own = copies[id(value)] = value.copy()
    for key, item in value.items() if isinstance(value, dict) else enumerate(value):
        own[key] = _copy_containers(item, copies)
    return own


def _whole(values: dict[str, Any]) -> dict[str, Any]:
    """Returns the JSON of those values that have any, with no field omitted."""
    whole = {}
    for name, value in values.items():
        with contextlib.suppress(TypeError, ValueError):
            whole[name] = plain(value, by_name=True)
    return whole


def _tags_in(schema: dict[str, Any]) -> Iterator[str]:
    """Names the `Literal` fields of the classes that share a union, which tell them apart."""
    definitions = schema.get("$defs", {})
    for path, choices in parts(schema):
        if path[-1:] not in [("anyOf",), ("oneOf",)] or sum(choice != {"type": "null"} for choice in choices) < 2:
            continue
        for place, reference in parts(choices):
            member = definitions.get(str(reference).rpartition("/")[2], {}) if place[-1:] == ("$ref",) else {}
            yield from (name for name, field in member.get("properties", {}).items() if {"const", "enum"} & {*field})


def _closed_object(name: str, fields: dict[str, Any]) -> Any:
    kind: Any = typing_extensions.TypedDict(name, fields)  # type: ignore[operator, unused-ignore, misc]
    return pydantic.with_config(pydantic.ConfigDict(extra="forbid"))(kind)
