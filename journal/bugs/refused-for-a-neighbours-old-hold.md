# refused-for-a-neighbours-old-hold: a workflow committed on "sold out" because another's purchase had left an old hold

## How it showed

A tester of the core found it, with no fault and no other program. A hall had two places. One purchase waited behind a slow mail, so its hold was made again, and it was then delivered.
A workflow that waited for the hall was let in before the old hold had been undone. It was refused, mailed "sold out" and committed, with one place sold.
If the undo cannot tell two holds apart, the old one is left to expire, and the window was a third of a `lifetime`.

## Cause

Only the purchase was owed on the hall. The undo of its old hold is a loose renewal, which is owed on nothing, and the purchase does not wait for it.

## Fix

A purchase that ends while it may have a spare hold lingers (`txn/outbox/linger.go`). It leaves the outbox, and the effects that follow it in its home go out. But the orderer hears that it has finished
only when its renewals have ended, and each hold that they have not undone must have run out. Until then it is owed on its resources. The spare holds are:

- one whose undo has failed, or was not sent because it might release the new hold too
- one that a request with no answer may have made
- both holds, if an unanswered request for the purchase named one and the accepted request named another

The stand-in of an intent that is refused lingers in the same way. Renewals exist only at level 3.

To make the purchase wait for the undo was not enough. It must go without an answer to a renewal while its hold is good, and a venue's failing undos must not cost it its seat.

The first form sent the undo of a given-up purchase's hold after a restore, with no operator's word, which `TestHoldsAreRenewedUnderRandomFailures` noticed. Such an undo [is now parked](restored-give-up-undoes-hold-twice.md).
A hold that only a lost history knew of keeps nobody waiting, since nothing is known of it.

## Tests

`TestOthersWaitUntilAPurchasesSpareHoldsAreGone` in `internal/txn`, and the finder's script in both of its forms.

## Cost

After such a purchase, others wait on its resources for the undo, or for up to one `lifetime` if a hold is left to expire. So do the effects that follow it in other homes, and the undo of its hold if an operator has given it up.
A request for a hold that keeps failing [keeps them waiting](failing-spare-request-closes-the-hall.md) for as long as it is resent, since it could still take a seat. The purchase counts as owed for that time. A purchase whose hold was never asked for again is not affected. There are two new fields and one new table, which is in memory.

## The attempt to break it

A tester attacked the fix. Seven runs of 50 purchases with holds of 3 s, late and refusing deciders, failing undos, lost answers, a paused gateway, killed nodes and restarts of every process all drained, and each committed purchase was made once. A lingering purchase was also given up, and had its service dropped, with and without homes, and it ended. But while an undo or a request for a spare hold keeps failing, others wait long after that hold has run out, in 5 of 5 runs and in none of 3 before the fix ([failing-spare-undo-closes-the-hall](failing-spare-undo-closes-the-hall.md)). The code for a restore was only read.
