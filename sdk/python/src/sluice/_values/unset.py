"""The list that goes beside a call's arguments, or a submitted input, and says which fields nobody gave.

A function must get both a field's value and whether it was set. If the field is left out of the JSON, the function gets
its own default, which may be another. If it is sent, `model_dump(exclude_unset=True)` has it. So the JSON is what any
reader needs, and this list has the rest. "Unset fields" in api/sluice.proto gives its form.
"""

import copy
from collections.abc import Iterator, Mapping
from decimal import Decimal
from typing import Any

from .json import decode, encode
from .parts import Path, Unset, has_fields, unset_fields

Omitted = list[tuple[list[str | int], dict[str, Any]]]
"""The place of each object in some JSON that lacks empty members, with those members."""


def list_unset(values: Any, sent: Any = None, whole: Any = None) -> str:
    """Returns the list for some named values, or "". Their JSON is `sent`, and `whole` if no field is omitted."""
    if not (isinstance(values, Mapping) or has_fields(values)):
        return ""
    # An outermost model stands for the parameters, of which nobody can ask whether they were set.
    unset = {tuple(path): names for path, names in unset_fields(values) if path}
    omitted = dict(_omitted(sent, whole, ()))
    entries: dict[str, list[Any]] = {}  # the items of a list mostly share one
    for path in sorted(unset | omitted, key=str):
        names = [name for name in unset.get(path, ()) if name not in omitted.get(path, ())]
        fields = [names, omitted[path]] if path in omitted else [names]
        entries.setdefault(str(fields), [[], *fields])[0].append(list(path))
    return encode(list(entries.values())) if entries else ""


def parse_unset(text: str) -> tuple[Unset, Omitted]:
    entries = decode(text)
    if not is_unset_list(entries):
        raise ValueError(f"{text:.80} is no list of unset fields")
    unset = [(path, entry[1]) for entry in entries for path in entry[0]]
    return unset, [(path, entry[2]) for entry in entries if entry[2:] for path in entry[0]]


def is_unset_list(entries: Any) -> bool:
    return isinstance(entries, list) and bool(entries) and all(map(_is_entry, entries))


def still_unset(unset: Unset, sent: Any, whole: Any) -> Unset:
    """Leaves out each field to which a validator has given another value. `whole` is the JSON of what `sent` loads as.

    It refuses a list of models that a validator has rearranged, since an item would get another's unset fields.
    """
    if ([], []) in unset:  # 0.2.0 has listed them by their places in what is loaded, and may have stored that
        return unset
    for path, names in unset:
        for depth in (depth for depth, step in enumerate(path) if names and isinstance(step, int)):
            ours, theirs = _at(sent, path[:depth]), _at(whole, path[:depth])
            if not isinstance(ours, list) or not isinstance(theirs, list):
                continue
            if len(ours) != len(theirs) or not agrees(_at(sent, path[: depth + 1]), _at(whole, path[: depth + 1])):
                raise ValueError(
                    f"a validator changes or rearranges {'.'.join(map(str, path[:depth]))}, whose items have unset "
                    "fields: do that before the call or inside the function, or give every field"
                )
    return [
        (path, [n for n in names if agrees(_at(sent, [*path, n]), _at(whole, [*path, n]))]) for path, names in unset
    ]


def put_back(sent: Any, omitted: Omitted, whole: Any) -> bool:
    """Adds to some JSON each omitted member that has another value in `whole`, and reports whether there was one.

    `whole` is the JSON of what was loaded. The other members stay out, since a default need not fit its own type.
    """
    changed = False
    for path, members in omitted:
        ours, theirs = _at(sent, path), _at(whole, path)
        for name, member in members.items() if isinstance(ours, dict) and isinstance(theirs, dict) else ():
            if name not in ours and theirs.get(name, member) != member and _is_empty(member):
                ours[name], changed = member, True
    return changed


def with_omitted(sent: Any, unset: str) -> Any:
    """Returns some JSON as it would be with no field omitted."""
    if not unset:
        return sent
    whole = copy.deepcopy(sent)
    for path, members in parse_unset(unset)[1]:
        if isinstance(owner := _at(whole, path), dict):
            owner.update(members | owner)
    return whole


def agrees(sent: Any, whole: Any) -> bool:
    """Reports whether two JSON values are alike wherever both have a member."""
    if isinstance(sent, dict) and isinstance(whole, dict):
        return all(agrees(member, whole[name]) for name, member in sent.items() if name in whole)
    if isinstance(sent, list) and isinstance(whole, list):
        return len(sent) == len(whole) and all(map(agrees, sent, whole))
    if isinstance(sent, float | Decimal) and isinstance(whole, float | Decimal):
        return Decimal(str(sent)) == Decimal(str(whole))
    return bool(sent == whole)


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


def _is_entry(entry: Any) -> bool:
    if not isinstance(entry, list) or list(map(type, entry)) not in ([list, list], [list, list, dict]):
        return False
    lists = [*entry[0], entry[1]]
    return all(isinstance(each, list) and all(isinstance(step, str | int) for step in each) for each in lists)


def _at(document: Any, path: list[str | int]) -> Any:
    try:
        for step in path:
            document = document[step]
    except (LookupError, TypeError):
        return None
    return document
