# raised-lifetime-frees-the-hall-early: spare holds were counted with a lifetime that had been raised

## How it showed

A tester of the operator's tools found it. A venue lengthened its holds from 3 s to 25 s, and the operator applied that while a purchase waited. The purchase's next holds were left to expire, and were taken to be gone after 3 s.
Another workflow was let in, was refused, and committed "sold out" with one of three places sold.

## Cause

The outbox took up a new lifetime [only if it was lower](renewal-keeps-old-lifetime.md). That is right for how long a hold can be counted on, but the same number said when a hold must have run out.

## Fix

A purchase also keeps the longest lifetime that its renewals have reported, and others wait by that. A lifetime cannot become `"forever"` while a hold is pending or its purchase is owed, since those spare holds would never run out.

## Tests

The script `raised_lifetime_counts_for_spare_holds` in internal/txn, and `TestAHoldCannotCeaseToExpireWhileItIsPending` in internal/node.

## Cost

An effect has a new field. A purchase that was committed before the change goes on making its hold at the old pace.

## The attempt to break it

A tester reran the script that first showed the bug, and it passed. The raised lifetime was not used for the undo of a purchase that is given up, which is [given-up-hold-forgets-raised-lifetime](given-up-hold-forgets-raised-lifetime.md), and has since been fixed.
The tester did not try a change to `"forever"`.
