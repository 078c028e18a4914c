"""Judges a model's call that has the tool and the arguments of an earlier change.

    all that the first call was given, read or wrote is as it left it     a repeat, which gets the first result
    some of that has changed, and a second run cannot add to the first    it is made again
    otherwise                                                             the workflow aborts

Only the gateway knows the resources of tools, so it completes the proof of a repeat at the commit.
"""

from collections.abc import Iterable
from contextlib import suppress
from typing import Any

from .. import sluice_pb2 as pb
from .._errors import CallError, RefusedError
from .._runs.run import RecordId, Run
from .._tx.documents import Search, as_code_would_find, as_code_would_read
from .._tx.frame import Frame, Write
from .._wire.style import Style
from .changes import Arguments, Change
from .effects import Effects

# A call pays for these although it may never be repeated. One that would need more makes none.
MAX_READS_AFTER_A_CALL = 16


async def note_work_of_tools(effects: Effects, frame: Frame, style: Style) -> None:
    """Follows a call. If that has read a stock of 10 and then had a tool take one, it has left 9."""
    searches, records = effects.searches(), list(effects.read() | effects.written())
    changed = set(filter(effects.tools_may_have_changed, {collection for collection, _ in (*searches, *records)}))
    searches = [search for search in searches if search[0] in changed]
    records = [record for record in records if record[0] in changed]
    if not changed or len(searches) + len(records) > MAX_READS_AFTER_A_CALL:
        return
    if frame.run.may_have_changed("*", -1):
        return  # each read would have the database rehearse all the run's statements
    with suppress(CallError, RefusedError):  # the call has succeeded all the same
        now, is_as_left = await _records_now(searches, records, frame, style), effects.test_of_records()
        effects.left_by_tools = {record: left for record, left in now.items() if not is_as_left(record, left)}


async def what_has_changed(first: Change, arguments: Arguments, frame: Frame, style: Style) -> str | None:
    """Returns None only for a repeat."""
    if arguments.context != first.arguments.context:
        return "the context or state that it is given"
    if arguments.spelled != first.arguments.spelled:
        return "which of the defaults it spells out"
    if not arguments.have_equal_values(first.arguments):
        return "which members are null, or a value that their JSON does not show,"
    states = [(write.record, write.document) for write in _writes_since(first, frame.run)]
    if not states and not frame.run.may_have_changed_records(first.calls_by_then):
        return None
    run, written = frame.run, {record for record, _ in states}
    for record in first.effects.left_unknown():
        if record in written or run.may_have_changed(record[0], first.calls_by_then - 1):
            return f"what is known of the record {'/'.join(record)}"
    has_sent = any(entry.may_change(frame.listed(entry.made.tool)) for entry in run.calls[first.calls_by_then :])
    is_as_left = first.effects.test_of_records()
    try:
        if has_sent and all(is_as_left(*state) for state in states):
            used = first.effects.read() | first.effects.written()
            states = list((await _records_now(first.effects.searches(), used, frame, style)).items())
    except (CallError, RefusedError) as error:
        if isinstance(error, CallError) and error.retryable:
            raise
        return "what can be read of its records"
    return next((f"the record {'/'.join(state[0])}" for state in states if not is_as_left(*state)), None)


def what_may_have_added(first: Change, arguments: Arguments, effects: Effects) -> str | None:
    """Follows a call that was made again. Returns None only if it cannot have built on the first.

    A balance in the agent's state carries one deposit into the next, although the tool reads no record.
    """
    if effects.adds_to(first.effects):
        return "the set of records that it writes"
    if arguments.context != first.arguments.context and effects.written() != first.effects.written():
        return "the context or state that it is given"
    return None


def left_to_prove(first: Change, run: Run) -> pb.SkippedRepeat | None:
    """Describes a repeat to the gateway, unless the run has done nothing since, or the call has used nothing."""
    calls, read = first.effects.calls(), ["/".join(record) for record in first.effects.read()]
    written = sorted({"/".join(write.record) for write in _writes_since(first, run)})
    if not (calls or read) or (first.calls_by_then == len(run.calls) and not written):
        return None
    return pb.SkippedRepeat(
        calls=calls,
        read=read,
        own_writes=["/".join(record) for record in first.effects.written()],
        first_ended=first.calls_by_then,
        after_calls=len(run.calls),
        written=written,
    )


def _writes_since(first: Change, run: Run) -> list[Write]:
    return [write for write in run.writes[first.writes_by_then :] if write.frame.stands()]


async def _records_now(
    searches: Iterable[tuple[str, Search]], used: Iterable[RecordId], frame: Frame, style: Style
) -> dict[RecordId, Any]:
    """Reads again what a call has used, since a tool, a statement or a trigger may have changed it."""
    records: dict[RecordId, Any] = {}
    for collection, search in searches:
        found = await as_code_would_find(frame, style, collection, search)
        records |= {(collection, key): document for key, document in found.items()}
    for record in used:
        records[record] = await as_code_would_read(frame, style, record)
    return records
