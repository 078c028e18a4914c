# rename-passes-a-lingering-purchase: resources were renamed while a spare hold still stood under the old name

## How it showed

A tester of the core found it. A purchase had been made, and had left a spare hold to run out. An operator renamed its resources, with no force, and that was accepted.
The next workflow did not wait for the spare hold, and committed "sold out" with a place unsold.

## Cause

The check for what is still owed walked the outbox's effects, which a purchase that [lingers](refused-for-a-neighbours-old-hold.md) has left.

## Fix

It also looks at the hold of each purchase that lingers.

## Tests

`TestAHoldsToolCannotChangeWhileItsPurchaseHasASpareHold` in internal/txn.

## Cost

A change of a hold's terms can be refused for up to one `lifetime` after its last purchase was made.

## The attempt to break it

A tester reran the script that first showed the bug. The rename was refused, and the next workflow waited and got its place. The tester did not try it with a home.
