"""A run's records, as JSON: what a function reads, and the rule that no write overwrites what it has not seen.

    the function reads a stock of 10     a tool takes 6     the function writes 9, which would undo that

Nobody can see which reading a value was worked out from. So a write is compared with two: the first of its own
function, and the last of the workflow.
"""

import dataclasses
import itertools
from collections.abc import Callable, Collection
from typing import Any

from .. import sluice_pb2 as pb
from .._errors import Code, SluiceError
from .._runs.run import RecordId, Seen
from .._values.json import decode_stored, encode, same_value
from .._wire.style import Style
from .calls import answer_to, call_for_records, confirm_writes, in_order, send_writes, value_of
from .frame import Frame, Reading
from .held import as_history

PAGE = 1000  # the most records that one call finds
UNKNOWN: Any = object()

_moments = itertools.count()


@dataclasses.dataclass
class Search:
    field: str
    equals: Any
    prefix: str
    after: str
    limit: int | None

    def matches(self, key: str, document: Any) -> bool:
        if document is None or not key.startswith(self.prefix) or key <= self.after:
            return False
        return not self.field or _same(_member(document, self.field), self.equals)


def known(frame: Frame, record: RecordId) -> Any:
    """Returns a record's JSON as a function would now read it, None if there is none, or else `UNKNOWN`."""
    with frame.lock:
        for layer in frame.layer.chain():
            if record in layer.kept.documents:
                return layer.kept.documents[record]
        seen = frame.run.documents.get(record)
        return UNKNOWN if seen is None or frame.run.may_have_changed(record[0], seen.index) else seen.document


async def read(frame: Frame, style: Style, record: RecordId) -> Any:
    if _may_miss_a_trigger(frame, record):
        await _load(frame, style, record)
    document = await as_it_is(frame, style, record)
    _give(frame, record, document)
    return document


async def find(frame: Frame, style: Style, collection: str, search: Search) -> dict[str, Any]:
    found = await _find(frame, style, collection, search)
    frame.hear(f"{collection} {search}", *found)
    for key, document in found.items():
        _give(frame, (collection, key), document)
    return found


async def _find(frame: Frame, style: Style, collection: str, search: Search) -> dict[str, Any]:
    """Lays the writes that are kept back over what the gateway finds, which has those that were sent."""
    with frame.lock:
        layers = reversed([layer.kept.documents for layer in frame.layer.chain()])
        kept = {key: document for layer in layers for (name, key), document in layer.items() if name == collection}
    found = {key: document for key, document in kept.items() if search.matches(key, document)}
    where = {"field": search.field, "equals": search.equals} if search.field else {}
    after, wanted = search.after, search.limit + len(kept) if search.limit else None  # each write may hide a record
    while wanted is None or wanted > 0:
        page = min(wanted or PAGE, PAGE)
        arguments = {**where, "prefix": search.prefix, "after": after, "limit": page}
        rows = await _ask(frame, style, f"{collection}.find", arguments)
        with frame.lock:
            # A search sees none of the run's SQL statements, so what it finds is older than those.
            index = -1 if frame.run.may_have_changed("*", -1) else rows.index
            for row in rows.document:
                _remember(frame, (collection, row["key"]), Seen(row["value"], index))
        found |= {row["key"]: row["value"] for row in rows.document if row["key"] not in kept}
        if len(rows.document) < page:
            break
        after, wanted = rows.document[-1]["key"], None if wanted is None else wanted - page
    return {key: found[key] for key in sorted(found)[: search.limit]}


async def replace(
    frame: Frame, style: Style, record: RecordId, document: Any, merge: Callable[[Any, Any], Any] | None = None
) -> None:
    """Writes a whole record, or with None deletes it. That reads nothing unless the record has been read.

    `merge` is given the new JSON and the reading that it replaces, and returns what to store.
    """
    document = as_history(document, frame.run.explained)
    turn = await frame.take_turn(style)
    try:
        readings = _readings(frame, record)
        if document is not None and any(isinstance(reading, dict) for reading in readings):
            name, key = record
            raise TypeError(
                f"{name}/{key} has been read, and set would rewrite the members that you have not changed: "
                f"use {name}.update(tx, key, member=value), or discard the record first"
            )
        if readings:
            _require_unchanged(record, "it", readings, await as_it_is(frame, style, record))
            document = merge(document, readings[-1]) if merge else document
        elif record in frame.run.documents or frame.layer.parent:  # a search may overtake a write that is kept back
            frame.run.unseen.add("/".join(record))
        await _keep(frame, style, record, document)
        _note_write(frame, record, document, lambda _: document)
    finally:
        turn.set()


async def update(
    frame: Frame, style: Style, record: RecordId, names: Collection[str], spell: Callable[[Any, bool], dict[str, Any]]
) -> None:
    """Writes some members of a record. `spell` is given its JSON and whether code has read it, and returns theirs."""

    def changes_to(present: Any) -> dict[str, Any]:
        if present is None:
            raise KeyError(record[1])
        for name in names:
            _require_unchanged(
                record, f"its {name}", [_member(each, name) for each in readings], _member(present, name)
            )
        changes: dict[str, Any] = as_history(spell(present, bool(readings)), frame.run.explained)
        if not readings:
            frame.run.unseen.add("/".join(record))
        return changes

    turn = await frame.take_turn(style)
    try:
        readings = _readings(frame, record)
        if not await _update_unless_changed(frame, style, record, changes_to):
            present = await as_it_is(frame, style, record)
            changes = changes_to(present)
            await _keep(frame, style, record, present | changes)
            _note_write(frame, record, present | changes, lambda reading: _with(reading, changes))
    finally:
        turn.set()


async def _update_unless_changed(
    frame: Frame, style: Style, record: RecordId, changes_to: Callable[[Any], dict[str, Any]]
) -> bool:
    """Spares the read of a record that a tool may have changed, and probably has not: the gateway compares instead.

    Such a write cannot be dropped, so it is only for code whose error would end the workflow anyway.
    """
    seen, layer = frame.run.documents.get(record), frame.layer
    if seen is None or known(frame, record) is not UNKNOWN:
        return False
    if layer.parent and not any(entry.answer and entry.may_change(listed) for entry, listed in layer.calls):
        return False
    try:
        changes = changes_to(seen.document)
    except Exception:  # which may follow from the old JSON
        return False
    tool, document = f"{record[0]}.put", seen.document | changes
    entry = call_for_records(frame, tool, {"key": record[1], "value": in_order(document), "expect": seen.document})
    answer = await answer_to(frame, entry, style)
    with frame.lock:
        if answer.kind == pb.Answer.REFUSED:
            _remember(frame, record, Seen(decode_stored(answer.value_json), entry.made.index))
        if answer.kind == pb.Answer.OK:
            _remember(frame, record, Seen(document, entry.made.index))
            _note_write(frame, record, document, lambda reading: _with(reading, changes))
    return answer.kind == pb.Answer.OK  # it fails if the two documents together are too large


async def as_it_is(frame: Frame, style: Style, record: RecordId) -> Any:
    while (document := known(frame, record)) is UNKNOWN:
        await _load(frame, style, record)
    return document


def keep_readings(caller: Frame, failed: Frame) -> None:
    """Takes over what only a failed function has read, as it is without its writes. Its error may hold the value."""
    for record in failed.last_read:
        if _last_reading(caller, record) is None and (document := known(caller, record)) is not UNKNOWN:
            caller.last_read[record] = Reading(document, next(_moments))


def _may_miss_a_trigger(frame: Frame, record: RecordId) -> bool:
    """Reports whether a write has been sent since the gateway last said what a record holds."""
    with frame.lock:
        seen = frame.run.documents.get(record)
        if seen is None or any(record in layer.kept.documents for layer in frame.layer.chain()):
            return False
        return any(entry.made.tool.endswith((".put", ".delete")) for entry in frame.run.calls[max(seen.index, 0) :])


async def _load(frame: Frame, style: Style, record: RecordId) -> None:
    seen = await _ask(frame, style, f"{record[0]}.get", {"key": record[1]})
    with frame.lock:
        _remember(frame, record, seen)


async def _ask(frame: Frame, style: Style, tool: str, arguments: dict[str, Any]) -> Seen:
    entry = call_for_records(frame, tool, arguments)
    return Seen(value_of(tool, await answer_to(frame, entry, style), decode_stored), entry.made.index)


def _remember(frame: Frame, record: RecordId, seen: Seen) -> None:
    if frame.run.documents.get(record, seen).index <= seen.index:
        frame.run.documents[record] = seen


def _give(frame: Frame, record: RecordId, document: Any) -> None:
    frame.hear("/".join(record), encode(document, ordered=True))
    with frame.lock:
        frame.first_read.setdefault(record, document)
        frame.last_read[record] = Reading(document, next(_moments))


def _readings(frame: Frame, record: RecordId) -> list[Any]:
    first = [frame.first_read[record]] if record in frame.first_read else []
    last = _last_reading(frame, record)
    return [*first, last.document] if last else first


def _last_reading(frame: Frame | None, record: RecordId) -> Reading | None:
    while frame and record not in frame.last_read:
        frame = frame.caller
    return frame.last_read[record] if frame else None


def _note_write(frame: Frame, record: RecordId, document: Any, applied_to: Callable[[Any], Any]) -> None:
    """Code knows what it has written itself."""
    with frame.lock:
        frame.layer.written[record] = document
        if frame.run.agents:
            frame.note_change(f"the record {'/'.join(record)}")
        if record in frame.first_read:
            frame.first_read[record] = applied_to(frame.first_read[record])
        if last := _last_reading(frame, record):
            frame.last_read[record] = Reading(applied_to(last.document), next(_moments))


async def _keep(frame: Frame, style: Style, record: RecordId, document: Any) -> None:
    with frame.lock:
        frame.layer.kept.add([(record, document)])
    if frame.layer.parent is None:
        await confirm_writes(frame, send_writes(frame), style, alone=True)


def _require_unchanged(record: RecordId, what: str, readings: list[Any], present: Any) -> None:
    for reading in readings:
        if not _same(reading, present):
            raise SluiceError(
                f"this write of {'/'.join(record)} could undo a change: {what} was read as {encode(reading):.200}, "
                f"and is now {encode(present):.200}. Read and write it in a transactional function",
                Code.INVALID,
            )


def _with(document: Any, changes: dict[str, Any]) -> dict[str, Any]:
    return (document if isinstance(document, dict) else {}) | changes


def _member(document: Any, name: str) -> Any:
    return document.get(name) if isinstance(document, dict) else None


def _same(a: Any, b: Any) -> bool:
    return a is b or same_value(encode(a), encode(b))
