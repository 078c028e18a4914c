# After a recovery, no hold of a waiting purchase was undone any more

## How it showed

A tester of recoveries suspected it, and a test of the state machine showed it. A purchase waited behind a mail while its home was recovered. From then on its hold was made again as usual, but each old hold was left to run out.
So the purchase kept two seats for half of the time that it waited. The purchase itself was made once.

## Cause

A recovery counts as a request for the purchase, since the lost replicas may have had it sent. After any such request no hold was undone, not even one that was made later and that no request had named.

## Fix

A purchase notes that its hold is new, until a relay is given the purchase or a history is lost. Such a hold is undone once the next has been made, if its undo names that hold alone. Renewals exist only at level 3.

Some holds still run out by themselves, within one `lifetime`. In one execution the lost replicas had the purchase sent with the hold that the survivor knows, and its undo could cancel a committed purchase. In another they did not.
The survivor's state is the same in both. Nor can a hold be undone whose name only the lost replicas heard. A renewal or an old hold's undo that was under way is dropped, since a recovered home sends nothing that it inherited.

## Tests

`TestHoldsThatAreMadeAfterAHomesRecoveryAreUndone` and `TestAHoldThatAPurchaseMayHaveUsedIsNotUndoneThoughItIsARenewals`, in `internal/txn`.

## Cost

An effect's links have a new field.

## The attempt to break it

After a restore and a resend, a purchase waited 20 s behind a mail with holds of 6 s, and was made once with a live hold. Only the hold that it had at the restore was left to run out. A home's recovery was not tried.
