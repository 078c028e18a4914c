# decline-commits-past-the-guard: a function that gave up can still commit on an order that its decline's check has cancelled

This bug is open.

## How it showed

A tester of the guard in [decline-commits-on-its-own-undo](decline-commits-on-its-own-undo.md) found it, with three replicas and two gateways as processes. There was no rival, no fault and no pause.
A function read a customer, opened order "PO-1" for that customer, read a price, and raised. The service keeps the numbers of cancelled orders. The workflow committed, and mailed "we have your order already", though its only order had been cancelled, in two ways:

- The call also had a note with the time. The next run's call was refused as a duplicate, and the function took that for "ordered already". A submitted workflow did the same.
- The function first asked, with a read, whether that number exists. In the next run it did, so the function never made the call.

Each showed in both of two runs. With the same arguments in each run the guard aborts the workflow. With a new number in each run, or with one read only, the function ends with its own error.

## Cause

To repeat the first read, the check of the decline undoes the order, and the function runs again on what that undo has left.
`checkNoRefusalOfItsOwn`, in `internal/gateway/recheck.go`, looks only for a refused call with the very arguments of one that stood. It sees neither a call with other arguments nor a read.

## What was tried

Nothing yet. Comparing the tool and its resources, and not the arguments, would stop the first way. Stopping both needs a rule that no run commits once the check of a decline has undone one of its calls, which would also abort workflows that rightly commit on fresh facts.

Meanwhile, give the call a number that is new in each run. Do not take a refusal, or a read that shows cancelled orders too, as proof that the order stands.

## Tests

`TestNoRunCommitsOnSuchARefusalOfACallWithOtherArguments` and `TestNoRunCommitsOnAReadThatShowsWhatItsDeclinesCheckHasUndone`, in `internal/gateway`, are expected to fail.
