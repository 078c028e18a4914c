# decline-on-one-outside-read: a decline can join a read to a later reversible call, or a balance to a later record

**Closed by a withdrawal,** and not by detection: under [the rule for declines](../declines.md), the outcome names these tools as unchecked. What follows is from before that.

## How it showed

A tester of waits found it. A run read "not paid". Another program marked the invoice as paid, and only then shipped. The run learnt of the shipment from a reversible call that succeeded,
and failed for good with "shipped, but never paid". The same story with a record in that call's place is [open too](decline-joins-a-later-commit.md).

A randomized test showed two more instances, with a balance in the read's place. A run saw a balance, another program paid in, and a workflow noted that in a record.
The decline was accepted on the note and the old balance, whether the run read the note itself or was told of it by a repair.

## Cause

The gateway spares a read its repeat if it came after the other answers that it compares, and a call that succeeded is not among those (`recheck` in `gateway/recheck.go`).
Likewise it asks the ledger again only if the run has read something else that other programs write. But an answer marks the one moment only if every other answer was true by then.

## What was tried

Commit af53f2b0 demanded that each answer come after all the others had first been given. It was undone, since with no rival and no fault it caused [a wrong commit](decline-commits-on-its-own-undo.md),
[a repair without end](busy-balance-never-declines.md), and [a question that was put again](no-is-asked-again-after-the-check.md).

The second attempt has fixed the cases above. The last read or refusal is repeated if a record or a call that stands came after it, and a balance is loaded again likewise. **The bug is open** where that repeat proves nothing, or would not end.
In each case the answer is the run's last that other programs can change:

| the answer | why it is believed |
| --- | --- |
| lies beneath a later call of the run | to repeat it takes an undo, and a version number then differs just as it does after another program's change. No function that reads, writes and raises could end with its own error |
| never comes twice, as with a request id | an execution in which only the id has changed looks like one in which a fact has too |
| has differed once already | each further repair makes the run's new calls again, and a busy balance or a clock would differ every time |
| is a refusal, and an earlier record changed and changed back around it | to repeat it would try each refused card twice |

Six of the finder's nine cases now end rightly. The other three put a fee on the read before they pause, which is the first row. The first two rows have no fix that keeps such functions able to decline. The last two are a choice of the smaller harm. Learn the later fact from a read with `resources`, which is always compared.

## Tests

In `internal/gateway`, `TestADeclineDoesNotJoinAReadToALaterReversibleCall`, `TestADeclineDoesNotJoinABalanceToALaterCommit` and `TestALastReadThatNeverAnswersAlikeCostsNoRepair` pass.
So does `TestEveryAcceptedDeclineSawOneMomentIfEachNumberChangesOnce`, which plays a thousand random functions while another program and another workflow change things between any two steps, and passed once with 40,000.
`TestADeclineDoesNotJoinAReadToALaterReversibleCallOnItsResource` and `TestEveryAcceptedDeclineSawOneMoment` are expected to fail.

## Cost

Such a decline repeats one read or load, and takes one repair if that has changed.

## The attempt to break it

A read followed by a reversible call that tells of a later change now gives a true pair; the cases listed as open were not tried. An opaque read together with a balance that another program keeps changing is now repaired without end, and blocks other workflows.
