"""A field that is given by its alias.

Sluice's schemas and JSON have the fields' own names, since an alias for reading need not be the one for writing.
Pydantic would ignore a member that has the alias, and the field would silently get its default.

A record that was read by its aliases is written back by them, since the workers that stored it look for no other name.
"""

import dataclasses
from collections import deque
from collections.abc import Iterable, Mapping
from typing import Any

import pydantic

from ._parts import has_fields, members, parts

Alias = list[str | int]  # a path, which is usually one name
Field = tuple[int, str]  # by its class and its name


@dataclasses.dataclass
class Spellings:
    """How the objects of one record store the fields that have aliases."""

    held_by: dict[Field, set[str | None]] = dataclasses.field(default_factory=dict)  # None stands for a path
    absent: set[Field] = dataclasses.field(default_factory=set)  # from any object
    null: set[Field] = dataclasses.field(default_factory=set)  # in any object

    def uses_a_name(self) -> bool:
        return any(name in members for (_, name), members in self.held_by.items())

    def omits_null(self, field: Field) -> bool:
        return field not in self.null and (field in self.absent or field not in self.held_by)


class Aliases:
    """Those of all the classes within one type."""

    def __init__(self, core_schema: Any):
        self._classes: dict[type, dict[str, list[Alias]]] = {}  # for each, all its fields by name
        self._names: set[str] = set()  # of the fields of every class, even one that has no alias
        self._none_by_default: set[tuple[type, str]] = set()
        self._collect(core_schema, dict)

    def __bool__(self) -> bool:
        return bool(self._classes)

    def _collect(self, schema: Any, owner: type) -> None:
        if isinstance(schema, list | tuple):
            for each in schema:
                self._collect(each, owner)
        elif isinstance(schema, dict):
            owner = schema["cls"] if isinstance(schema.get("cls"), type) else owner
            if schema.get("type") not in ("model-fields", "typed-dict", "dataclass-args"):
                self._collect([each for key, each in schema.items() if key not in ("metadata", "default")], owner)
                return
            fields = schema["fields"]
            fields = fields if isinstance(fields, dict) else {field["name"]: field for field in fields}
            aliases = {name: _paths(field.get("validation_alias")) for name, field in fields.items()}
            self._names.update(aliases)
            if any(aliases.values()):
                self._classes[owner] = aliases
                optional = [name for name, field in fields.items() if field["schema"].get("default", ...) is None]
                self._none_by_default.update((owner, name) for name in optional)
            self._collect(list(fields.values()), owner)

    def add_names(self, loaded: Any, given: Any) -> bool:
        """Gives some JSON, under its own name, each field that loading it has missed. Reports whether there was one."""
        if not isinstance(given, dict | list):
            return False
        if isinstance(loaded, pydantic.RootModel):
            return self.add_names(loaded.root, given)
        added = [self.add_names(part, json) for part, json in _pairs(loaded, given)]
        if isinstance(given, list):
            return any(added)
        for fields in self._fields_of(loaded):
            for name in fields.keys() - given.keys() - getattr(loaded, "model_fields_set", set()):
                found = [value for alias in fields[name] if alias[0] not in fields for value in _at(given, alias)]
                if found:
                    given[name] = found[0]
                    added.append(True)
        return any(added)

    def left_in(self, given: Any) -> list[tuple[dict[str, Any], str, Alias]]:
        """Finds each member of some JSON that is an alias, and no field's name, in an object that lacks that name.

        `add_names` misses those of a class that the union has not picked, and of an item that a validator has moved.
        """
        used = self._used_in(given)
        return [(part, name, alias) for part, name, alias in used if name not in part and alias[0] not in self._names]

    def rename(self, given: Any) -> Any:
        """Gives what `left_in` finds its field's name, even where it is only a key of a free-form dict."""
        left = self.left_in(given)
        for part, name, alias in left:
            part.setdefault(name, _at(part, alias)[0])
        for part, _, alias in left:
            if len(alias) == 1:
                part.pop(str(alias[0]), None)
        return given

    def are_ambiguous(self, given: Any) -> bool:
        """Reports whether Pydantic, which lets an alias win, could take another value than a field's name has."""
        return any(
            alias[0] in self._names or (name in part and [part[name]] != _at(part, alias))
            for part, name, alias in self._used_in(given)
        )

    def to_names(self, loaded: Any, stored: Any, spellings: Spellings, seen: set[int]) -> None:
        """Moves each member of a record that was read by an alias to its field's name, and notes where it was.

        An alias that is stored beside the name was not read, so it stays, as a member that the type does not know.
        """
        loaded = loaded.root if isinstance(loaded, pydantic.RootModel) else loaded
        if type(stored) not in (dict, list) or id(stored) in seen:
            return
        seen.add(id(stored))
        for owner, name, aliases in self._aliased(loaded, stored):
            found = [alias for alias in aliases if alias != [name] and _at(stored, alias)][:1]
            held_by: str | None = name
            if name not in stored:
                if not found:
                    spellings.absent.add((owner, name))
                    continue
                held_by = str(found[0][0]) if len(found[0]) == 1 else None
                stored[name] = _at(stored, found[0])[0] if held_by is None else stored.pop(held_by)
            spellings.held_by.setdefault((owner, name), set()).add(held_by)
            if stored[name] is None:
                spellings.null.add((owner, name))
        for part, json in list(_pairs(loaded, stored)):
            self.to_names(part, json, spellings, seen)

    def to_aliases(self, loaded: Any, document: Any, spellings: Spellings, *, all_fields: bool) -> None:
        """Undoes `to_names` in a value's JSON. With `all_fields`, those that the record lacked get their aliases too.

        But a default of None stays absent, since the alias's other readers may not take a null.
        Raises a `LookupError` if a member has no one place to go.
        """
        loaded = loaded.root if isinstance(loaded, pydantic.RootModel) else loaded
        if type(document) not in (dict, list):
            return
        for part, json in _pairs(loaded, document):
            self.to_aliases(part, json, spellings, all_fields=all_fields)
        for owner, name, aliases in self._aliased(loaded, document):
            usual = str(aliases[0][0]) if all_fields and len(aliases[0]) == 1 else name
            field = owner, name
            held_by, *others = spellings.held_by.get(field, [usual])
            if others or held_by is None:
                raise LookupError(name)
            if name in document and held_by != name:
                document[held_by] = document.pop(name)
                is_default = document[held_by] is None and (type(loaded), name) in self._none_by_default
                if is_default and spellings.omits_null(field):
                    del document[held_by]

    def _aliased(self, loaded: Any, document: Any) -> list[tuple[int, str, list[Alias]]]:
        """Lists an object's fields that have aliases, apart from any that is another field's name."""
        return [
            (id(fields), name, aliases)
            for fields in (self._fields_of(loaded) if isinstance(document, dict) else [])
            for name in fields
            if (aliases := [alias for alias in fields[name] if alias == [name] or alias[0] not in fields])
            and aliases != [[name]]
            and (type(loaded) is not dict or name in loaded)
        ]

    def _used_in(self, given: Any) -> list[tuple[dict[str, Any], str, Alias]]:
        named = [(name, alias) for fields in self._classes.values() for name in fields for alias in fields[name]]
        aliases = [(name, alias) for name, alias in named if alias != [name]]
        objects = [part for _, part in parts(given) if isinstance(part, dict)]
        return [
            (part, name, alias) for part in objects for name, alias in aliases if alias[0] in part and _at(part, alias)
        ]

    def _fields_of(self, loaded: Any) -> list[dict[str, list[Alias]]]:
        if type(loaded) is dict:  # a TypedDict's value does not say which class it has
            return [each for kind, each in self._classes.items() if issubclass(kind, dict) and {*loaded} <= {*each}]
        return [self._classes[type(loaded)]] if type(loaded) in self._classes else []


def _paths(alias: Any) -> list[Alias]:
    if not alias:
        return []
    return [[alias]] if isinstance(alias, str) else alias if isinstance(alias[0], list) else [alias]


def _at(document: Any, alias: Alias) -> list[Any]:
    """Returns the one value that is there, or none."""
    try:
        for step in alias:
            if isinstance(document, str):
                return []
            document = document[step]
    except (LookupError, TypeError):
        return []
    return [document]


def _pairs(loaded: Any, given: Any) -> Iterable[tuple[Any, Any]]:
    """Pairs the parts of a value with the JSON from which they were loaded."""
    if isinstance(given, list):
        if isinstance(loaded, set | frozenset):  # which has lost the order, so one item of each kind stands for all
            kinds = {(type(item), *getattr(item, "model_fields_set", ())): item for item in loaded}
            return [(item, json) for item in kinds.values() for json in given]
        return zip(loaded, given, strict=False) if isinstance(loaded, list | tuple | deque) else ()
    if isinstance(loaded, Mapping) and len(loaded) == len(given) and not any(isinstance(key, str) for key in loaded):
        return zip(loaded.values(), given.values(), strict=True)
    if isinstance(loaded, Mapping):
        return [(member, given.get(key)) for key, member in loaded.items()]
    return [(member, given.get(name)) for name, member in members(loaded)] if has_fields(loaded) else ()
