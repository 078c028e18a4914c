# decline-commits-past-the-guard: a function that gave up can still commit on an order that its decline's check has cancelled

## How it showed

A tester of the guard in [decline-commits-on-its-own-undo](decline-commits-on-its-own-undo.md) found it, with three replicas and two gateways as processes. There was no rival, no fault and no pause.
A function read a customer, opened order "PO-1" for that customer, read a price, and raised. The service keeps the numbers of cancelled orders. The workflow committed, and mailed "we have your order already", though its only order had been cancelled, in two ways:

- The call also had a note with the time. The next run's call was refused as a duplicate, and the function took that for "ordered already". A submitted workflow did the same.
- The function first asked, with a read, whether that number exists. In the next run it did, so the function never made the call.

Each showed in both of two runs. With the same arguments in each run the guard aborts the workflow. With a new number in each run, or with one read only, the function ends with its own error.

## Cause

To repeat the first read, the check of the decline undoes the order, and the function runs again on what that undo has left.
`checkNoRefusalOfItsOwn`, in `internal/gateway/recheck.go`, looks only for a refused call with the very arguments of one that stood. It sees neither a call with other arguments nor a read.

## Fix

The first way is gone with [the repeat of the call](decline-commits-on-its-own-undo.md). In the second, the read differs after the undo, and nothing tells the undo's trace from another program's change. So the function still runs again.

But the log keeps the calls that stood when the check began, and the run's reads (`gateway/disturbance.go`). Once such a call is gone, a later run may have seen its trace:
if it has a new answer from a read of its resources, or a new refusal there or from its tool. That run commits or pauses only if the very same call stands again.
It declines only with the first reason, or with as many calls of the tool. Otherwise the workflow ends for good with `SERVICE_FAILED`, which quotes the first reason and names the ways out.

A function that takes a cancelled order for an open one is still misled in a new attempt, as after its worker has died, and after a repair that a rival has caused. Any abort leaves that trace, with or without the check, and the read shows what the service holds.

## Tests

In `internal/gateway`: `TestNoRunCommitsOnSuchARefusalOfACallWithOtherArguments`, `TestNoRunCommitsOnAReadThatShowsWhatItsDeclinesCheckHasUndone`, `TestNoRunCommitsOnARefusalThatItsDeclinesCheckHasCaused`
and `TestNoRunPausesOnWhatItsDeclinesCheckHasUndone`. `TestARunThatMakesTheUndoneCallAgainMayCommit` shows what still goes on.

## Cost

If another program really has changed that read during the run, and the function then rightly leaves the call out or gives it other arguments, it [fails too](decline-guard-fails-a-rightful-run.md), and must be run again. An attempt's row has a new field at level 3. At level 2 only the gateway remembers.

## The attempt to break it

The guard stops the simple look-first function. It is passed, with no fault, when the repair and not the pass undoes the call, and when the next run makes another call of the same tool; and a run that declines on a read of the undo's trace is believed.
