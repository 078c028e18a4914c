# unset-list-of-an-earlier-sdk: an upgrade lost an earlier build's list of unset fields

## How it showed

A tester of recent fixes found it, in an upgrade from an earlier build of level 3. An old Python worker was given its reversible function's unset fields as set. A new worker refused the undo of the old one's call, which was parked.

## Cause

The list's entries had changed from `[path, names]` to `[paths, names]`, and the new SDK read only the second form. The gateway gave a list only to a worker that said `reads_unset`, which the old one does not.

## Fix

The SDK reads both forms. The gateway gives a list of the earlier form to any worker that fills in defaults, as it did before.

## Tests

`test_the_list_of_an_earlier_build_is_read` in sdk/python/tests/test_value_meaning.py, and `TestAWorkerOfAnEarlierBuildGetsItsOwnListOfUnsetFieldsBack` in internal/gateway/driver/workerdriver.

## Cost

None.
