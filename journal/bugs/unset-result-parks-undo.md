# unset-result-parks-undo: a result with no field set was lost, and its undo was parked

## How it showed

A reversible Python function that returns `Booked | Waitlisted` returned `Waitlisted()`. It had taken effect, its workflow aborted, and its undo was refused. A tester of the SDKs' values found it.

## Cause

Since the fix of [unset-fields-become-set](unset-fields-become-set.md), the result's JSON was `{}`, which loads as a `Booked`.

## Fix

If the shortened JSON does not come back as the value and the whole JSON does, the whole is sent. That holds for arguments, inputs and results.

## Tests

`test_unset_fields_are_sent_if_only_they_tell_a_union_apart` in sdk/python/tests/test_value_meaning.py.

## Cost

A value with unset fields is loaded once more by its sender. One that is sent whole arrives with its fields set.

## The attempt to break it

A second tester ran the finder's script again on real processes, and it held. Nothing new was tried.
