# A resumed workflow failed for good on two answers that were never true together

## How it showed

A tester of the gateway's fixes found it. A workflow read "not shipped" and "not paid", added a fee to the invoice, and met an outage or paused. Just before that, another program had marked the invoice as paid, and then shipped.
The next run got a fresh "shipped" and the old "not paid", and failed with "shipped, but never paid". After an outage it could also commit on the old read. With a refused call in place of the read, the same happened after a few pauses.

## Cause

The check of a decline spares the answer that came last in a first run, and took an adopted run for a first one. But that run's read had been kept from the run before.
A kept read is compared only with one from just before the wait, so an earlier change does not show.

## Fix

All from level 3:

- A run that finds calls made already has no answer spared for being the last (`gateway/recheck.go`). A read under an earlier run's call is not repeated with that call in place, but made anew.
- No read is kept over an outage, where no person's answer is at stake, and [no refusal over any wait](repeat-in-place-hides-changes.md).
- After a wait, the gateway itself makes the calls again that the check undoes. A new run would ask the person about their new ids.

A buried read is still kept over a wait for a person, as section 7 of the conditions has always said. A commit may therefore rest on a read that another program changed before the wait began, as it may in a run that never waits.

## Tests

`TestAnAdoptedRunDoesNotDeclineOnAnAnswerFromBeforeItsWait`, for a read and for a refusal, and `TestAPersonWhoseAnswerEndsAWorkflowIsNotAskedAgain` in `internal/gateway`. `TestNoReadIsKeptOverAnOutage` in `internal/node`.

## Cost

A decline after a wait may undo and repeat calls that it did not before. If those undos [change what it reads](decline-sees-its-own-undos.md), and a question quotes that or a call's id, the person is asked again.
[charged-on-each-pass](charged-on-each-pass.md) was open again for a workflow that reads beneath its charge, until such a read was kept as a provisional one, on which no run ends. `Abort` has lost a field.

## The attempt to break it

The finder's script was run again after the rule for declines was rewritten, and passed in all six cases. The random workflows with reads beneath their own calls, with pauses and with outages gave no wrong decline.

A tester checked 3,325 random declines in Python and TypeScript, with pauses, outages and 47 kills, and their reads and refusals had always been true together. But a decline is still wrong if the later answer is a record or a reversible call that succeeded (decline-on-one-outside-read). And a person who says no is asked eight times if one read has a request id (no-is-asked-again).
