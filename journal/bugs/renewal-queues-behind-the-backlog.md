# A renewal took its purchase to the back of the queue

## How it showed

A venue took one request at a time, and a purchase with a hold of 15 s had 11 s of effects ahead of it and 10 s behind. With a hold that lasts for ever the purchase went at 12 s.
With one that is renewed, it lost its seat and was parked. There was no fault. A tester of the core found it.

## Cause

A purchase waits for its renewal, and gave up its own turn for that. The renewal joined the tail of the queue.
And an effect that was to go to the head of a queue went to the tail, if nothing had ever left that queue.

## Fix

In `internal/txn/outbox/hold.go`, from level 3:

- A renewal waits among the postponed effects, which take turns with the queue (`queueRenewal`). A hold that follows the undo of the old one is the first of them.
  At the head of the queue, more renewals than the service can make in a lifetime would keep out for ever the effects that their purchases must follow.
- A purchase that has yet to be tried, and whose hold is good, takes its own turn or its renewal's, whichever is first, unless the renewal has been given out (`preferPurchase`).
  A purchase that has failed waits for its renewal, since it may fail again.

## Tests

`TestAHoldIsMadeAgainInTimeAheadOfItsServicesBacklog` and `TestRenewalsDoNotMakeABacklogOfPurchasesOutlastItsHolds` in `internal/txn` fail without the fix.
`TestRenewalsDoNotKeepOutWhatTheirPurchasesMustFollow` guards against the simpler one.

## Cost

Renewals may take half of a backlogged service's turns, and count as postponed in its status while they wait. A service that cannot make all the waiting holds again within a third of their lifetime still loses some.

## The attempt to break it

Backlogs of purchases within the hold's lifetime drained with no loss, but one that is longer still loses seats though holds cost the venue no time (purchase-takes-its-renewals-turn). In a backlog that is just in time, a single 429 or lost answer loses a seat or parks the purchase (one-failure-sends-a-purchase-to-the-back).
