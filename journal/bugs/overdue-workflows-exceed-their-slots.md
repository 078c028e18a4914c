# overdue-workflows-exceed-their-slots: overdue workflows exceed a worker's slots

**Fixed.** Found by a model that tested the clients and connectors from outside.

## How it showed

With `workflow_slots=2`, plain Python workflows blocked past their timeout. After 4 s, 10 ran at once. That broke N36.

## Cause

The worker left the counting to the cluster, which counts grants. A deadline or a cancellation ends a grant, but nothing can stop a thread.

## Fix

The worker counts its own functions. It sends no `Take` while its slots are full. A `Take` for one free slot may still bring more, since the cluster does not count the overdue ones. Those wait for a slot, and are handed back after 2 s, at no cost in tries.

## Rejected

To ask for fewer slots by the number of overdue functions. The worker learns of a deadline only at its next heartbeat, and by then the cluster has granted the slot again.

## Cost

A worker whose functions all hang for good takes no more work, where it used to start threads without limit. A full worker asks for work only once a slot is free, which costs that slot one round trip.

Go and TypeScript signal a function at its deadline, and one that ignores the signal keeps its slot too. They keep a `Take` waiting even when they are full, and stop asking only once a workflow has been handed back. So a busy worker pays no round trip, and a hung one delays two batches by 2 s each.

## Tests

`test_a_function_that_outlives_its_grant_keeps_its_slot` in sdk/python/tests/test_durable.py, the tests of the same name in client/serve_test.go and sdk/typescript/test/durable.test.ts, and the script internal/lab/repro/scripts/clients/overdue_workflows_exceed_their_slots.py.

**The attempt to break it,** by a model that had not written it. A full worker recovered from a pause of 7 s, and overdue coroutines freed their slots. A hook that waited for a child hung the worker, and a losing branch kept its slot: [after-commit-keeps-its-childs-slot](after-commit-keeps-its-childs-slot.md).
