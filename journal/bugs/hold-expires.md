# A hold ran out after the commit

## How it showed

A workflow charged, mailed and booked. The mail service was down for longer than the hold's `lifetime`. The mail then went out, and the booking was parked unsent, although its service was up and the seat was free.

## Cause

Nothing renewed a hold after the commit, and a purchase follows its run's earlier irreversible effects.

## Fix

From level 3 the outbox that owes the purchase makes the hold again (`internal/txn/outbox/hold.go`, I28). A renewal is an effect of its own, so it has the usual key, logged sends and retries, but it is never parked.

- After two thirds of the lifetime a new hold is made beside the old one, so the seat is never free. The old one is then undone, if its undo names it by an id of its own. Otherwise it is left to expire, because an undo that names the seat would release the new hold too.
- If that is refused, the old hold is kept until it expires, and is then undone and made again at once.
- If that is refused too, the hold is tried once more at the purchase's turn, and only then is the purchase parked. An operator's retry asks for a hold again, and sends the purchase even without one.

The purchase keeps its key. If an earlier copy was unanswered, a refusal under the new hold is parked in doubt, and the old hold is not undone.

What stays: a seat that is sold while its own service cannot be reached, or in the one round trip between an undo and the next hold at a service that gives only one hold for a seat. A purchase that committed at level 2 does not know its hold's lifetime, and is parked as before.

## Tests

`TestKnownLimitAPurchaseIsNeverSentIfItsHoldExpiresBehindAnotherEffect` and `TestKnownLimitAPurchaseIsNeverSentIfItsHoldExpiresInAnOutage` in `internal/node`. The scripts `hold_is_renewed_behind_a_mail`, `hold_is_in_the_way_of_its_renewal`, `hold_that_cannot_be_renewed`, `hold_is_waived_by_a_retry`, `hold_renewal_yields_to_its_purchase` and `home_renews_a_hold`. `TestHoldsAreRenewedUnderRandomFailures` plays random failures, with homes and restores. `TestAResentPurchaseThatIsRefusedUnderARenewedHoldIsInDoubt` in the relay, and `TestAPurchaseBehindAMailGetsANewHoldAndTheOldIsCancelled` in `internal/lab/stub`.

One test pinned the old behaviour, and was changed: in `TestAPurchaseWhoseHoldHasExpiredWaitsForAnOperator` the carrier now refuses every new hold. Its checks are the same.

## Cost

A waiting purchase costs two more requests for each two thirds of a lifetime. A hold that is left to expire reserves twice for a third of one, and others can be refused for that. Each owed purchase with a finite hold has a small row in memory. New fields and one new table, at level 3.

## The attempt to break it

A model of a venue, which keeps holds by its own clock and loses requests and answers, was run against the outbox, with and without a home, with restores and with a restart after every entry (`internal/txn/venue_test.go`, 1,000 seeds once and 32 in CI). No booking was doubled. It found three bugs, which are fixed: [own-hold-in-the-way](own-hold-in-the-way.md), [renewal-leaks-hold](renewal-leaks-hold.md) and [restored-twice](restored-twice.md).

Two limits have no fix, with only a hold and its undo to call:

- **The seat is free between an undo and the next hold,** at a service that gives one hold for a seat. The old hold must end before the next can begin, and another program's request may or may not arrive in between. Sluice's own workflows wait for the purchase: `TestAnotherWorkflowCannotHoldASeatWhileItsPurchaseIsOwed`.
- **An old hold whose undo names no id is left to expire.** One service counts holds, so the undo would release one of two. Another replaces the hold, so the undo would release the only one. Both answer every request alike. To undo first would lose seats at both.

The changed tests are sound. The two ported ones now also require the configuration to be accepted and the workflow to commit. `TestAPurchaseWhoseHoldHasExpiredWaitsForAnOperator` has the same checks, though its retry now gets a hold; the script `hold_is_waived_by_a_retry` covers a retry that gets none.

## Who found it

It was known before 1ecd375, and a reviewer of the known limits reproduced it there.
