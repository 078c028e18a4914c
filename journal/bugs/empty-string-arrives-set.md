# empty-string-arrives-set: an unset field whose default is the empty string arrived as set

## How it showed

The second reader of a changed test found it, and repeated it on a running system. A patch with `note: str = ""` left that field out, and the function's `model_dump(exclude_unset=True)` had it. A function that applied such a patch erased the stored note.

## Cause

The fix of [default-changes-in-flight](default-changes-in-flight.md) left out only `None` and empty collections, and any field that was sent arrived as set.

## Fix

The list of unset fields goes beside the arguments, whatever their defaults are: see [made-default-arrives-set](made-default-arrives-set.md), which also has the cost, and what remains for results and records.

## Tests

`TestEmptyStringArrivesSet` in internal/lab/repro, and `test_an_unset_field_arrives_unset_and_with_the_senders_value` in sdk/python/tests/test_value_meaning.py.

## The attempt to break it

Sent about 35 shapes of Pydantic argument through a read, a reversible, a held and a deciding call and a submitted workflow, at this release and before the fix; unset fields stay unset in the ordinary shapes. The list that carries them broke other things: see made-default-arrives-set.
