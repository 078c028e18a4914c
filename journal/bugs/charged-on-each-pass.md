# A submitted workflow charged and refunded on each pass of an outage

**Closed** by [obstacles](../undo-traces.md#outages), which replace the fix below.

## How it showed

A submitted workflow charged a card, and then found another service down. Each attempt was refunded, and the next charged again: about 70 times in the first day. It is what remained of [compensated-for-ever](compensated-for-ever.md).

**Open** for a workflow that has a refused call on the card before it charges. It is also open for one that reads the card first, unless what fails is a read.

## Cause

Every retry was a new attempt, and an attempt that ends must undo its calls.

## Fix

From level 3, once two attempts have been compensated, one that meets an outage is detached as for a pause (`txn/outage.go`, W8). The next worker adopts it, and finds its charge made already. It yields to any workflow that needs its resources.
An outage is a call that failed for a passing reason and left nothing at its service, a deadline that came while the attempt was stalled, or a seal that a full backlog turned away.

A read beneath the charge can be made anew only by undoing the charge. To keep that read was tried, and [gave old answers](decline-on-a-buried-read.md). So it is now kept as a provisional read (`gateway/provisional.go`),
which only carries the next run as far as the outage. A run that gets past that has the read made anew before it commits or declines. It starts another attempt in place of a pause or a new reversible call, which its repair would undo.

The rest still abort each time, with the growing pause:

- A retryable error of the function's own. It may follow from a kept call's answer, as in "the booking is pending, so try again", and would then never pass. An outage can too, so no call is kept for over an hour.
- An attempt with a scope, since a detached attempt has no claims.
- An attempt that has undone a call, as one with fresh request ids does in every run.
- So too an attempt with a refusal beneath its call, since the adopted run undoes the call in order to ask anew. The log drops refusals when an attempt is adopted, so none can be provisional.
- And an attempt with a read beneath its call, if the outage meets its seal or a later reversible call, or the log ends it at its deadline. Where that matters, keep the value in a record or an account, whose reads need no undo.

## Tests

`TestASubmissionDoesNotChargeOnEachPassOfAnOutage` in `internal/node` and its counterparts in Python and TypeScript, `TestAnAttemptThatMeetsAnOutageKeepsItsCallsFromTheThirdTime` and `TestAnAttemptWithAScopeIsNotKeptOverAnOutage` in `internal/txn`,
and the script `submission_keeps_its_calls_over_an_outage`. The first one's case with a refusal beneath the charge is expected to fail. `TestNoRunEndsOnAReadFromBeforeAnOutage` and `TestNoReadIsKeptOverAnOutage` guard the provisional reads. The simulator's gateway now passes a submitted workflow's abort to its attempt, as the real one does.

## Cost

A charge stands while the outage lasts, and is refunded and made again about once an hour. `Abort` has two new fields.
A run on a provisional read does not see another program's change that would have led it round the outage, for up to that hour. The end of the outage costs it one more run.

## The attempt to break it

A tester ran 820 submissions with outages, cancellations and nine faults. Nothing was doubled or lost, but see [decline-on-a-buried-read](decline-on-a-buried-read.md).

Before reads were provisional, a tester confirmed that the case with a read failed for the stated reason, with 7 charges and 6 refunds.

Eight kinds of workflow had a read corrected during an outage. None was charged on each pass, and seven committed on the new value, also after an own error, a refusal or an invalid call. One whose old value made its result too large failed for good: see fails-on-a-provisional-read.

## Who found it

A developer found it, while fixing or attacking related code.
