# purchase-waits-behind-a-writes-backlog: a hold expires while a note waits in its service's queue

**Fixed,** at level 5.

## Who found it, and how it showed

A model that checked the clients' record against the promises. An order bought a seat and made a note at a CRM that was owed 120 others. The purchase waited for 66 s, and the seat went to somebody else.

## Cause

A purchase follows its run's refusable writes, but admission and priority knew only the purchase's own service.

## Fix

The gateway marks each write that a purchase follows, and the log treats it as a purchase at its own service: see [a request's fate](../request-fates.md). A place in the line of purchases was not enough, as we had guessed. A burst had already filled the relays, so the write also passes the rate's window.

## Tests

`write_that_a_purchase_follows_goes_first`, `TestAllThatAPurchaseFollowsIsSealedAsLeading` and `TestAWriteThatAPurchaseFollowsPassesABacklogUnderARate`. In the script the seat is now bought after 1 s.

## What it cost

A commit may wait for the leading writes of other workflows. Such a write still queues with the reads and calls that have permits already, for up to 10 s.

**The attempt to break it,** by a model that had not written it. An order made eight slow notes of its own before its purchase. It committed and lost its seat: purchase-waits-behind-its-own-writes.
