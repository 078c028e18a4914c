# A workflow committed on a read's failure that was no longer true

## How it showed

A developer saw it in the code, and confirmed it with a test. A read function raised because a customer had no order, and the workflow caught the error. Another workflow then opened an order, set a record and committed.
The first read that record, and committed too. No serial order gives both answers.

A tester showed that a workflow which gives up can likewise report a failure together with a later read, though another program ended the failure in between. A failure also [outlives a wait for approval](buried-failure-outlives-a-yes.md).

## Cause

Every failure was taken for an outage, which says nothing of any state, and was left out of the seal. But a function that raises, an MCP tool that reports an error, and an answer that cannot be used may all depend on what the service holds.

## What was tried

**The failed read was put in the seal.** If it was stale, or a person had said yes since, the run was repaired, and the service was not asked first.
A tester found the anomaly gone in workflows that read, write or give up, and over a killed gateway. The test of a failed load of a record was inconclusive.
But workflows that were right before now [asked for ever](failed-read-asks-for-ever.md) or [paid for a cancelled order](failed-read-repair-commits-without-its-order.md), with no fault and no rival,
and a workflow of 6 s on a busy resource took seven runs. That was worse than the bug, so the change was undone.

**The failed read was then treated as an answered one is.** The review asked the service again, and any second failure counted as no change. Beneath a later call the read was compared before and after the yes, and kept in the log for an adopted run.
With real processes, that mended this bug, the wait for approval, and most forms of the two regressions. It was not kept, because these still went wrong, and are right without it:

- If one caught failure had really ended, the repair made every other failed read again too, and undid the calls on top of it. The workflow then committed a payment for its cancelled order. A read that returns "none" is reused by the repair, and its order stands.
- A submitted workflow that had caught a failure was now run again after each yes. If the error had a request id and the effect quoted a step, or if the effect had a time stamp, the person was asked again each time.

## Fix

From level 3, a failure with which a service answers an opaque read with `resources` is that read's result, and goes the way of a refusal (`gateway/failedread.go`). Only the workflow is told that the call has failed.
So it is sealed, repeated for a decline, compared after a wait, and carried by receipts and by the log. Unlike in both earlier attempts, a repair reuses it, and an adopted run gets it in its first words, so the calls on top of it stand.

Nothing has to tell an answer from an outage. A second try within a run is another read, with another name, and goes to the service. So does a call that is sent again under its index.
A failure is not kept over an outage, which it may itself be. The MCP server, which leaves failed calls out of a repair, now makes such a read again, and tells its model if the answer has changed.

A read that gets no answer, an invalid call, a record that cannot be loaded and an SQL result over `max_answer` still count only as calls that were not made.

## Tests

In `internal/gateway`, `TestAReadThatFailedIsValidated`, `TestADeclineOnAFailureThatAnotherProgramHasEndedIsRepaired` and `TestARepairReusesAFailureFromBeneathItsOrder` fail without the fix.
The other tests in `failedread_test.go` say what it must keep. In `internal/tools/mcpserver`, `TestAModelIsToldThatAFailedReadNowHasAnAnswer`.

## Cost

A workflow that catches such a failure now pays what it would for a refused read.

- It is repaired if the failure has ended or has other words, also when the cause was an outage, and waits for other workflows' effects on those resources.
- If it is submitted, it runs again after a yes. If its effects then differ, as with a time stamp or a request id, the person is asked again, until the limit of four yeses ends the attempt with an error that says so.
- If the failure lies beneath one of its calls and must be asked for again, that call is undone first. On a service that still lists it, that is a way into [repair-commits-on-its-own-undo](repair-commits-on-its-own-undo.md), as it is for any read. A repair for any other reason used to be one, and no longer is.
- A workflow that lets the failure through has its earlier reads repeated, since they are no longer its last answers.

`Result` has a new kind and a new field, and the API's `Answer` has `validated`.
