# decline-commits-on-its-own-undo: a function can be refused, and then commit, because the check of its decline undid its call

This bug is open for a function that has a second read. A read of a record was enough for a while, until the fix that caused that was undone.

## How it showed

A tester of recent fixes found it. A function read a customer, opened order "PO-1" for that customer, and raised. The service refuses a number that it has seen, even for a cancelled order.
The caller was told "that order number exists already", and not the function's own error. A function that took the duplicate for "ordered already" committed and sent its mail,
though its only order had been cancelled. That also happened after a person had said no. There was no rival and no fault.

## Cause

To repeat the read, the gateway undoes the order that lies on its resource. The order is then made again under a new key, by a repair or by the gateway, and the service refuses it.
The function runs on that refusal, which only the check has caused.

## What was tried

The tester's function has one read, which is repeated only under the rule of commit af53f2b0. That rule [was undone](decline-on-one-outside-read.md), and the function again ends with its own error, after one order.

The read is still repeated if the function makes a second read after it, and then all of the above still happens. Since [decline-joins-a-later-commit](decline-joins-a-later-commit.md) was fixed,
and until that fix was undone, a read of a record was enough.

The gateway now remembers the calls that stood when a check began. A run in which such a call is refused cannot commit: it aborts for good, with an error that names the call and the ways out.
That also stops a run whose refusal had another cause, which is its cost. The function still runs on the refusal, so its caller does not get its own error. And the gateway forgets those calls if the workflow pauses or moves to another gateway, so it can then still commit.

The whole fix, which has not been tried, is not to make an undone call again, unless a call that has to be repeated lies on top of it, since the decline is about to undo it anyway.

Meanwhile, give such a call a number that is new in each run, and do not take its refusal as proof that the order stands.

## Tests

In `internal/gateway`, `TestAFunctionWithOneReadIsNotRefusedBecauseOfItsDeclinesCheck` fails under that rule and passes now.
`TestNoRunCommitsOnARefusalThatItsDeclinesCheckHasCaused` shows the guard.
`TestAFunctionWithTwoReadsIsNotRefusedBecauseOfItsDeclinesCheck` is expected to fail, and `TestAFunctionWithAReadAndARecordIsNotRefusedBecauseOfItsDeclinesCheck` passes.

## The attempt to break it

On real processes the guard stopped a direct and a submitted workflow whose call had the same arguments in each run. [It does not stop](decline-commits-past-the-guard.md) one whose call has a time in its arguments, or one that learns of the cancelled order from a read.
