"""Judges a model's call that has the tool and the arguments of an earlier change.

    all that the first call was given, read or wrote is as it left it     a repeat, which gets the first result
    some of that has changed, and a second run cannot add to the first    it is made again
    otherwise                                                             the workflow aborts

Only the gateway knows the resources of tools, so it completes the proof of a repeat at the commit.
"""

from typing import Any

from .. import sluice_pb2 as pb
from .._errors import CallError, RefusedError
from .._runs.run import RecordId, Run
from .._tx.documents import as_code_would_find, as_code_would_read
from .._tx.frame import Frame, Write
from .._wire.style import Style
from .changes import Arguments, Change


async def what_has_changed(first: Change, arguments: Arguments, frame: Frame, style: Style) -> str | None:
    """Returns None only for a repeat."""
    if arguments.context != first.arguments.context:
        return "the context or state that it is given"
    if not arguments.spelled <= first.arguments.spelled:
        return "which of the defaults it spells out"
    states = [(write.record, write.document) for write in _writes_since(first, frame.run)]
    if not states and not frame.run.may_have_changed_records(first.calls_by_then):
        return None
    is_as_left = first.effects.test_of_records()
    try:
        if all(is_as_left(*state) for state in states):
            states = list((await _records_now(first, frame, style)).items())
    except (CallError, RefusedError) as error:
        if isinstance(error, CallError) and error.retryable:
            raise
        return "what can be read of its records"
    return next((f"the record {'/'.join(state[0])}" for state in states if not is_as_left(*state)), None)


def left_to_prove(first: Change, run: Run) -> pb.SkippedRepeat | None:
    """Describes a repeat to the gateway, unless the run has done nothing since, or the call has used nothing."""
    calls, read = first.effects.calls(), ["/".join(record) for record in first.effects.read()]
    written = sorted({"/".join(write.record) for write in _writes_since(first, run)})
    if not (calls or read) or (first.calls_by_then == len(run.calls) and not written):
        return None
    return pb.SkippedRepeat(
        calls=calls, read=read, first_ended=first.calls_by_then, after_calls=len(run.calls), written=written
    )


def _writes_since(first: Change, run: Run) -> list[Write]:
    return [write for write in run.writes[first.writes_by_then :] if write.frame.stands()]


async def _records_now(first: Change, frame: Frame, style: Style) -> dict[RecordId, Any]:
    """Reads again all that a call has used, since a tool, a statement or a trigger may have changed it."""
    records: dict[RecordId, Any] = {}
    for collection, search in first.effects.searches():
        found = await as_code_would_find(frame, style, collection, search)
        records |= {(collection, key): document for key, document in found.items()}
    for record in first.effects.read() | first.effects.written():
        records[record] = await as_code_would_read(frame, style, record)
    return records
