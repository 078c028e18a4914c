"""The member that goes beside a call's arguments, or a submitted input, and says which fields nobody gave.

A function must get both a field's value and whether it was set. If the field is left out of the JSON, the function gets
its own default, which may be another. If it is sent, `model_dump(exclude_unset=True)` has it. So the JSON is what any
reader needs, and this list has the rest. `Lease.carries_unset` in api/sluice.proto gives its form.
"""

import contextlib
import copy
from collections.abc import Iterator, Mapping
from typing import Any

import pydantic

from ._json import decode, encode, fields_of
from ._parts import Path, Unset, has_fields, parts, unset_fields

UNSET = "$unset"

Omitted = list[tuple[list[str | int], dict[str, Any]]]
"""The place of each object in some JSON that lacks empty members, with those members."""

AS_LOADED: tuple[list[str | int], list[str]] = ([], [])
"""Is in a list whose places are those of what the sender's own type makes of the JSON, and not those of the JSON."""


def with_unset(
    sent: dict[str, Any], values: dict[str, Any], whole: dict[str, Any], loaded: dict[str, Any] | None = None
) -> dict[str, Any]:
    """Adds the list to the JSON that is `sent` for some values. `whole` is their JSON with no field omitted.

    If a type has rearranged the values, `whole` is from before that, and `loaded` from after it. An unset field then
    has its value in the list if the JSON has another item's at its place.
    """
    unset, omitted = {tuple(path): names for path, names in unset_fields(values)}, dict(_omitted(sent, whole, ()))
    loaded = whole if loaded is None else loaded
    is_rearranged = not agrees(sent, loaded)
    entries: dict[str, list[Any]] = {}  # the items of a list mostly share one
    for path in sorted(unset | omitted, key=str):
        names = [name for name in unset.get(path, ()) if is_rearranged or name not in omitted.get(path, ())]
        members = omitted.get(path, {}) | (_displaced(names, sent, loaded, list(path)) if is_rearranged else {})
        fields = [names, members] if members else [names]
        entries.setdefault(str(fields), [[], *fields])[0].append(list(path))
    mark: list[Any] = [[[[]], []]] if is_rearranged else []  # which `split_unset` gives as `AS_LOADED`
    return sent | {UNSET: [*entries.values(), *mark]} if entries else sent


def with_own_unset(given: Any, carries_unset: bool) -> Any:
    """Adds the list to arguments, or to an input, of which the caller knows no type. No field is omitted."""
    if not carries_unset or not (isinstance(given, Mapping) or has_fields(given)):
        return given
    entries: dict[str, list[Any]] = {}
    for path, names in sorted(unset_fields(given), key=str):
        if path:  # the outermost model stands for the parameters, of which nobody can ask whether they were set
            entries.setdefault(str(names), [[], names])[0].append(path)
    if not entries:
        return given
    members = given if isinstance(given, Mapping) else fields_of(given)
    return {UNSET: list(entries.values()), **members} if isinstance(members, Mapping) else given


def agrees(sent: Any, whole: Any) -> bool:
    """Reports whether two JSON values are alike wherever both have a member."""
    if isinstance(sent, dict) and isinstance(whole, dict):
        return all(agrees(member, whole[name]) for name, member in sent.items() if name in whole)
    if isinstance(sent, list) and isinstance(whole, list):
        return len(sent) == len(whole) and all(map(agrees, sent, whole))
    return bool(sent == whole)


def _displaced(names: list[str], sent: Any, loaded: Any, path: list[str | int]) -> dict[str, Any]:
    ours, theirs = _object_at(sent, path) or {}, _object_at(loaded, path) or {}
    values = {name: theirs[name] for name in names if theirs.get(name) is not None and _is_scalar(theirs[name])}
    return {name: value for name, value in values.items() if value != ours.get(name)}


def split_unset(document: Any) -> tuple[Any, Unset, Omitted]:
    """Returns some JSON without its list, and the two parts of that. A member of another shape is not the list."""
    entries = document.get(UNSET) if isinstance(document, dict) else None
    entries = list(map(_with_paths, entries)) if isinstance(entries, list) else []
    if not (entries and all(map(_is_entry, entries))):
        return document, [], []
    bare = {name: member for name, member in document.items() if name != UNSET}
    unset = [(path, entry[1]) for entry in entries for path in entry[0]]
    return bare, unset, [(path, entry[2]) for entry in entries if entry[2:] for path in entry[0]]


def without_unset(text: str) -> str:
    return encode(split_unset(decode(text))[0]) if UNSET in text else text


def as_carried(sent: dict[str, Any], carries_unset: bool) -> Any:
    """Drops the list while the cluster is being upgraded, since a gateway of the last release would refuse it."""
    return sent if carries_unset else split_unset(sent)[0]


def without_moved(unset: Unset, listed: Omitted, sent: Any, loaded: Any, whole: Any) -> Unset:
    """Leaves out each field that has neither its default nor the value that was sent or listed for its place.

    A validator that the sender lacks has put another item there, whose caller has set that field.
    """
    models = {path: part for path, part in parts(loaded) if isinstance(part, pydantic.BaseModel)}
    values = {tuple(path): members for path, members in listed}

    def has_moved(path: list[str | int], name: str) -> bool:
        model, ours, theirs = models.get(tuple(path)), _object_at(sent, path), _object_at(whole, path)
        if model is None or ours is None or theirs is None or name not in type(model).model_fields:
            return False
        if (value := values.get(tuple(path), {}).get(name)) is not None and value == theirs.get(name):
            return False
        if name in ours and not (_is_scalar(ours[name]) and ours[name] != theirs.get(name)):
            return False
        return name in model.model_fields_set and bool(getattr(model, name) != type(model).model_fields[name].default)

    return [(path, [name for name in names if not has_moved(path, name)]) for path, names in unset]


def only_given(sent: Any, unset: Unset) -> Any:
    """Returns a copy of some JSON that lacks the unset fields."""
    given = copy.deepcopy(sent)
    for path, names in unset:
        members = _object_at(given, path) or {}
        for name in names:
            members.pop(name, None)
    return given


def outside_the_json(unset: Unset, sent: Any) -> Unset:
    """Picks the items of sets, which are listed by their `repr`, and so cannot have moved."""
    return [(path, names) for path, names in unset if _object_at(sent, path) is None]


def followed(unset: Unset, sent: Any, twin: Any, whole: Any, twins_whole: Any) -> Unset:
    """Lists the unset fields by their places in what was loaded, after validators that the sender lacks.

    `twin` was loaded from `only_given`, so Pydantic itself has kept track of them. A field counts only if it has the
    twin's value, or one that was sent for an unset field.
    """
    objects = [(names, _object_at(sent, path)) for path, names in unset]
    values = {(name, encode(ours[name])) for names, ours in objects for name in names if name in (ours or ())}

    def is_unset(path: list[str | int], name: str) -> bool:
        value, twins = ((_object_at(each, path) or {}).get(name) for each in (whole, twins_whole))
        return not _is_scalar(value) or value == twins or (name, encode(value)) in values

    return [(path, [name for name in names if is_unset(path, name)]) for path, names in unset_fields(twin)]


def by_content(unset: Unset, sent: Any, whole: Any, by_place: Unset) -> Unset:
    """Is `followed` for a validator that looks at an unset field, as one does that sorts by the time of creation.

    An object that has not moved keeps what `by_place` has for it.
    """
    found: Unset = []
    unmoved: set[Path] = set()
    for path, names in unset:
        ours, theirs, place = sent, whole, []
        with contextlib.suppress(LookupError, TypeError, ValueError):
            for step in path:
                place.append(_place_of(int(step), ours, theirs) if isinstance(theirs, list) else step)
                ours, theirs = ours[step], theirs[place[-1]]
            if place == path:
                unmoved.add(tuple(path))
            else:
                found.append((place, names))
    return found + [(path, names) for path, names in by_place if tuple(path) in unmoved]


def _place_of(index: int, sent: list[Any], loaded: list[Any]) -> int:
    """Finds an item by its values. One that a validator has changed is at its old place, unless another is there."""
    equal = [place for place, item in enumerate(loaded) if agrees(sent[index], item)]
    if len(equal) == 1:
        return equal[0]
    if index in equal or not any(agrees(item, loaded[index]) for item in sent):
        return index
    raise LookupError


def _is_scalar(member: Any) -> bool:
    """An object may lack its empty members, and so differ from the JSON of what it has loaded as."""
    return not isinstance(member, dict | list)


def put_back(sent: Any, omitted: Omitted, whole: Any) -> bool:
    """Adds to some JSON each omitted member that has another value in `whole`, and reports whether there was one.

    `whole` is the JSON of what was loaded. The other members stay out, since a default need not fit its own type.
    """
    changed = False
    for path, members in omitted:
        ours, theirs = _object_at(sent, path), _object_at(whole, path)
        for name, member in members.items() if ours is not None and theirs is not None else ():
            if name not in ours and theirs.get(name, member) != member and _is_empty(member):
                ours[name], changed = member, True
    return changed


def _omitted(sent: Any, whole: Any, path: Path) -> Iterator[tuple[Path, dict[str, Any]]]:
    if isinstance(sent, dict) and isinstance(whole, dict):
        if path and (lacks := {name: each for name, each in whole.items() if name not in sent and _is_empty(each)}):
            yield path, lacks
        for name, member in sent.items():
            yield from _omitted(member, whole.get(name), (*path, name))
    elif isinstance(sent, list) and isinstance(whole, list):
        for index, (item, whole_item) in enumerate(zip(sent, whole, strict=False)):
            yield from _omitted(item, whole_item, (*path, index))


def _is_empty(member: Any) -> bool:
    """Nothing else is put back, since no schema has checked the list."""
    return member is None or member == [] or (isinstance(member, dict) and all(map(_is_empty, member.values())))


def _with_paths(entry: Any) -> Any:
    """Earlier builds wrote `[path, names]`, and a call that they have logged may still need its undo."""
    match entry:
        case [[str(), *_] as path, names]:
            return [[path], names]
    return entry


def _is_entry(entry: Any) -> bool:
    if not isinstance(entry, list) or list(map(type, entry)) not in ([list, list], [list, list, dict]):
        return False
    lists = [*entry[0], entry[1]]
    return all(isinstance(each, list) and all(isinstance(step, str | int) for step in each) for each in lists)


def _object_at(document: Any, path: list[str | int]) -> Any:
    try:
        for step in path:
            document = document[step]
    except (LookupError, TypeError):
        return None
    return document if isinstance(document, dict) else None
