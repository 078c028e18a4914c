# A hold expired while its workflow waited for its decider

## How it showed

A workflow held a seat for 6 s, and its deciding payment was answered with 429 for 10 s. The hold expired and another program took the seat. Then the payment was accepted,
the workflow committed, and its purchase was parked. A store that decides did the same. With an ordinary payment the hold was renewed. A tester of the core found it.

## Cause

Renewal began when a purchase entered the outbox, which is at its commit. Before that only a lane looked at the age of an intent's holds, and even a lane commits an intent that the database has applied already.

## Fix

From level 3, when an intent's hold has used half of its lifetime (`internal/txn/hold.go`, I28):

- If the intent is a call or a store's request that has never left a gateway, it is withdrawn, and the attempt aborts retryably, as in a lane. An answer such as 429 is not enough for that, since a proxy may have sent the request twice.
- Otherwise each purchase gets a stand-in in the outbox (`internal/txn/outbox/standin.go`). It is never sent, and its hold is made again by the usual rules.
  At a commit the purchase takes over that hold, and any renewal that is under way. On an abort or a repair the undo of the pending call follows the stand-in, and undoes the hold that it ends with.

An intent whose verdict comes in time has no stand-in, and nothing about it has changed.

What stays, as for a committed purchase: the seat is lost if its own service refuses the new hold, or cannot be reached until the seat is sold. A request that may have landed cannot be taken back, so the decider's yes still commits.

## Tests

In `internal/txn`: `TestASeatIsNeverFreeWhileAnIntentAwaitsItsVerdict`, and the scripts `intent_that_is_unsent_when_its_hold_grows_old` and `intent_is_stale_after_its_hold_was_renewed`.
`TestAHoldThatOutlivesItsIntentIsUsedOrUndone` gives a yes or a no at random moments of failing renewals. `TestARestoreEndsTheRenewalsOfAnIntent` and `TestARefundDoesNotWaitForAStalledRenewal` guard the fix.

## Cost

Four new fields, at level 3. Each sweep looks at the holds of every intent. A workflow whose decider cannot be reached now aborts after half of a hold's lifetime, if its request is known never to have left.
A stand-in counts as owed to its purchase's service. If a renewal is under way at the commit, the workflow's held effects stay in the built-in home, where they come on top of the added homes' share of a service's `concurrency`.

## The attempt to break it

Tried deciding calls, a deciding store and PostgreSQL that were down, unreachable or slow for longer than the hold, with a yes or a no, operators' aborts, added homes and killed nodes, and each workflow paid if and only if it committed. But while the hold is being made again, another workflow whose hold commutes can take the seat (stand-in-locks-nothing).
