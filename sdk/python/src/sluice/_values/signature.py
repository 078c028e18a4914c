"""A function's parameters as one JSON object, and its result."""

import contextlib
import functools
import inspect
import typing
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from typing import Any, NamedTuple

import pydantic
import typing_extensions  # Pydantic needs its TypedDict before Python 3.12

from .classes import is_users_code, nodes_of, require_sendable
from .codec import Codec, DoesNotFit, plain
from .difference import difference, has_empty_default, is_none, with_defaults
from .json import decode, decode_stored, encode
from .parts import mark_unset, parts, unset_fields
from .quotes import PLACEHOLDER, is_excused
from .unset import list_unset, parse_unset, put_back, still_unset


class Sent(NamedTuple):
    """Some named values as JSON, and the list of their unset fields."""

    members: dict[str, Any]
    unset: str = ""


class Members:
    """Named values of given types, as one JSON object. Fields with a name in `needed` are never omitted."""

    def __init__(
        self,
        name: str,
        kinds: Mapping[str, Any],
        what: str,
        *,
        optional: Collection[str] = (),
        needed: Collection[str] = (),
        ordered: bool = False,
    ):
        kept = set(needed)

        def omit(model: pydantic.BaseModel, field: str) -> bool:
            return field not in kept and has_empty_default(model, field)

        self.codecs = {
            key: Codec(kind, what.replace("{}", key), omit=omit, ordered=ordered, for_code=True)
            for key, kind in kinds.items()
        }
        fields = {key: typing.NotRequired[kind] if key in optional else kind for key, kind in kinds.items()}
        self.codec = Codec(_closed_object(name, fields))
        kept.update(_tags_in(self.codec.schema))

    def dump(self, values: Mapping[str, Any]) -> tuple[Sent, str | None]:
        """Also says why a value does not fit its type, if so. Raises as `Codec.round_trip` does."""
        misfit = None
        for name, value in values.items():
            try:
                self.codecs[name].round_trip(value)
            except DoesNotFit as error:
                if not is_excused(error.__cause__ or error, decode(self.codecs[name].dump(value))):
                    misfit = f"{name}: {error}"
        members = {name: self.codecs[name].shortened(value) for name, value in values.items()}
        if not unset_fields(values):
            return Sent(members), misfit
        unset = list_unset(values, members, _whole(values))
        return Sent(members, unset), misfit or self.misfit(encode(members, marked=True), unset)

    def marked(self, members: dict[str, Any]) -> dict[str, Any]:
        """Prepares members for `encode`, so that a float with no type is loaded as a float."""
        marked: dict[str, Any] = self.codec.fractions.marked(members)
        return marked

    def load(self, text: str, unset_json: str) -> dict[str, Any]:
        """Raises a `ValueError` if the JSON does not fit the types."""
        return self._load(self.codec.load, text, unset_json)

    def misfit(self, text: str, unset_json: str) -> str | None:
        """Says why some JSON would not load, whatever its placeholders stand for."""

        def load_one(text: str) -> dict[str, Any]:
            stored = decode_stored(text).items()
            return {name: self.codecs[name].load(encode(value, ordered=True)) for name, value in stored}

        for name, value in decode_stored(text).items():
            try:
                self._load(load_one, encode({name: value}, ordered=True), unset_json)
            except Exception as error:
                if not is_excused(error, value):
                    return f"{name}: {error}"
        return None

    @staticmethod
    def _load(load: Callable[[str], dict[str, Any]], text: str, unset_json: str) -> dict[str, Any]:
        loaded = load(text)
        if unset_json:
            (unset, omitted), sent, whole = parse_unset(unset_json), decode(text), _whole(loaded)
            were_unset = unset_fields(loaded)
            if put_back(sent, omitted, whole):  # this process has another default
                loaded = load(encode(sent, ordered=True, marked=True))
                whole = _whole(loaded)
            mark_unset(loaded, still_unset(unset, sent, whole) + were_unset)
        return loaded


class Signature:
    """`signature` has the parameters that a caller gives, with their resolved hints: see `signature_of`."""

    def __init__(
        self,
        name: str,
        signature: inspect.Signature,
        *,
        needed: Collection[str] = (),
        ordered: bool = False,
        is_held: bool = False,
    ):
        """If the function `is_held`, a placeholder puts its result into other calls' text, so that has no marks."""
        self._signature, parameters = signature, signature.parameters.values()
        for parameter in parameters:
            if parameter.kind in (parameter.VAR_POSITIONAL, parameter.VAR_KEYWORD):
                raise TypeError(f"{name} takes {parameter}, but its schema needs every parameter by name")
        self.parameters = Members(
            name,
            {parameter.name: kind_of(parameter.annotation) for parameter in parameters},
            f"the parameter {{}} of {name}",
            optional=[parameter.name for parameter in parameters if parameter.default is not parameter.empty],
            needed=needed,
            ordered=ordered,
        )
        self.schema = self.parameters.codec.schema
        self._without_hints: dict[frozenset[str], Signature] = {}  # by the parameters that have none
        self.result = Codec(
            kind_of(signature.return_annotation), f"the result of {name}", omit=is_none, for_code=not is_held
        )
        require_sendable(self.result.core_schema, self.result.what)

    def dump(self, args: Sequence[Any], kwargs: Mapping[str, Any]) -> tuple[Sent, str | None]:
        """As `Members.dump`. The arguments that the call leaves out get their defaults where the function runs."""
        return self.parameters.dump(self._signature.bind(*args, **kwargs).arguments)

    def load(self, text: str, unset_json: str = "") -> inspect.BoundArguments:
        """Raises a `ValueError` if the JSON does not fit the parameters."""
        bound = inspect.BoundArguments(self._signature, self.parameters.load(text, unset_json))  # type: ignore[arg-type, unused-ignore]
        for name, value in bound.arguments.items():  # a function may ask whether a logged default `is` its own
            if type(value) is type(default := self._default_of(name)) is str and value == default:
                bound.arguments[name] = default
        bound.apply_defaults()
        return bound

    def retyped(self, kinds: Mapping[str, Any]) -> "Signature":
        """Returns a signature in which some parameters have other hints."""
        own = self._signature.parameters.values()
        parameters = [each.replace(annotation=kinds.get(each.name, each.annotation)) for each in own]
        return Signature("its undo", self._signature.replace(parameters=parameters))

    def counterparts(self, undo: inspect.Signature) -> dict[str, inspect.Parameter]:
        """Returns, by name, the parameter of an undo that is given each of these."""
        names = inspect.BoundArguments(self._signature, {name: name for name in self._signature.parameters})  # type: ignore[arg-type, unused-ignore]
        given = undo.bind(None, *names.args, **names.kwargs).arguments
        return {name: undo.parameters[own] for own, name in given.items() if isinstance(name, str)}

    def with_defaults(self, sent: Sent, *, whole: bool = False, validated: Collection[str] = ()) -> Sent:
        """Fills in the defaults, so that a call and its undo get the same ones, even if they are made at random.

        With `whole` that includes the empty ones of a model's fields. The arguments in `validated` are replaced by
        what their validators make of them, if that loads as the same.
        """
        members, unset = sent
        with contextlib.suppress(TypeError, ValueError):  # a default need not be JSON
            loaded = self.load(encode(members, marked=True), unset).arguments
            for name, value in loaded.items():
                with contextlib.suppress(TypeError, ValueError):
                    codec = self.parameters.codecs[name]
                    complete = decode(codec.dump(value, whole=whole))
                    filled = with_defaults(members[name], complete) if name in members else complete
                    for choice in [filled, complete] if name in validated else [filled]:
                        if not difference(value, codec.load(encode(choice, marked=True)), name, plain):
                            members = {**members, name: choice}
            unset = list_unset(loaded, members, _whole(loaded)) if unset_fields(loaded) else ""
        return Sent(members, unset)

    def held_with_defaults(self, sent: Sent) -> Sent:
        """Fills in a held call's defaults, which the release that runs it may not have.

        An argument stays as it is if what it loads as may depend on its placeholder. The others are still filled in.
        """
        if not self._has_defaults:
            return sent
        unknown = frozenset(name for name, member in sent.members.items() if self._is_unknown(name, member))
        if unknown and unknown not in self._without_hints:
            self._without_hints[unknown] = self.retyped(dict.fromkeys(unknown, Any))
        filled = (self._without_hints[unknown] if unknown else self).with_defaults(sent, whole=True)
        own = {name: member for name, member in filled.members.items() if name not in sent.members}
        own = {name: member for name, member in own.items() if self._is_its_default(name, member)}
        if unknown and sent.unset:  # the new list lacks the unset fields of what has not loaded, and the old one theirs
            own = {name: member for name, member in own.items() if not unset_fields({name: self._default_of(name)})}
            return Sent(sent.members | own, sent.unset)
        return Sent({name: filled.members[name] for name in sent.members} | own, filled.unset)

    def _is_unknown(self, name: str, member: Any) -> bool:
        """Otherwise a field whose default is the end of a quoted id would be logged as "id}}"."""
        try:
            if PLACEHOLDER in (text := encode(member, marked=True)):
                self.parameters.codecs[name].load(text)
                return name in self._deriving
        except Exception:  # of a validator too
            return True
        return False

    @functools.cached_property
    def _deriving(self) -> set[str]:
        """The parameters within which one field may be made of another."""
        codecs = self.parameters.codecs
        nodes = ((name, node) for name, codec in codecs.items() for _, node in nodes_of(codec.core_schema))
        return {name for name, node in nodes if is_users_code(node) or node.get("default_factory_takes_data")}

    def _default_of(self, name: str) -> Any:
        return self._signature.parameters[name].default

    def _is_its_default(self, name: str, member: Any) -> bool:
        """To be equal is not enough: an enum with no hint comes back as a string, and a dict in another order."""
        default, back = self._default_of(name), self.parameters.codecs[name].load(encode(member, marked=True))
        if isinstance(default, dict):
            return isinstance(back, dict) and list(default) == list(back)
        return type(default) in (int, float) or isinstance(back, type(default))

    @functools.cached_property
    def _has_defaults(self) -> bool:
        objects = [part for _, part in parts(self.schema) if isinstance(part, dict) and part.get("type") == "object"]
        return any(len(each.get("properties", ())) > len(each.get("required", ())) for each in objects)


def signature_of(function: Callable[..., Any], skip: Collection[str] = ()) -> inspect.Signature:
    """Returns a function's signature with its hints resolved, and without the parameters that Sluice itself gives."""
    signature, hints = inspect.signature(function), typing.get_type_hints(function, include_extras=True)
    kept = [
        p.replace(annotation=hints.get(p.name, p.empty)) for p in signature.parameters.values() if p.name not in skip
    ]
    return signature.replace(parameters=kept, return_annotation=hints.get("return", signature.empty))


def kind_of(annotation: Any) -> Any:
    return Any if annotation is inspect.Signature.empty else annotation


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


def _whole(values: Mapping[str, Any]) -> dict[str, Any]:
    """Returns the JSON of those values that have any, with no field omitted."""
    whole = {}
    for name, value in values.items():
        with contextlib.suppress(TypeError, ValueError):
            whole[name] = plain(value, models=True)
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
