# call-that-commutes-with-a-purchase-blocks-its-hold: a later call closed a hall before a purchase had made its hold again

## How it showed

A tester of the core found it, with no fault. A purchase and its hold both named a hall, and the purchase waited behind a slow mail. Another workflow closed the hall to new holds, with a tool that truly commutes with the purchase.
That call went out at once, each renewal was refused, and the purchase was parked after its mail had gone.

## Cause

[The fix of held-call-overtakes-a-renewal](held-call-overtakes-a-renewal.md) covered only the resources that the hold alone names. The others were left to ordering keys, which go by whether a tool commutes with the purchase, and not with its hold.

## Fix

A workflow with a held call on any resource of a hold that expires waits at its commit until that hold's purchase has finished.

## Tests

`TestAHeldCallWaitsOnAResourceThatAPurchaseSharesWithItsHold` in internal/txn.

## Cost

Such a workflow used to commit at once, and its call queued behind the purchase. It now waits for as long as the purchase is owed or parked, as reads and reversible calls there already did, and can run out of time.
That is so even if its tool commutes with the hold. Give a hold only the resources on which its answer depends. Each of them takes one more row while the purchase is owed.

## The attempt to break it

A tester reran the script that first showed the bug, and it passed. So did variants in which the purchase's own workflow makes the call, irreversible or bufferable, and a deciding call was refused before the commit.
The tester found no regression beyond the stated cost.
