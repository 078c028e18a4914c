# Purchases waited at a breaker until their holds had expired

## How it showed

400 workflows each held a seat for 30 s and committed its purchase. The ticket service answered 503 for 45 s, while the venue that keeps the holds was up.
Between 3 and 33 seats were lost, nearly all with no renewal at all, and their purchases were parked. A tester of the core found it.

## Cause

The outbox does not make a hold again while a relay has its purchase, and counted on the relay to hand the job back soon. A relay did that only after a failure.
Behind an open breaker a job has no failures: it waits for one of 20 probes a second, which all jobs compete for.

The same wait kept a renewal with its relay while the hold's service was down, and so held up a purchase whose hold was still good.

## Fix

From level 3 a job says when the outbox wants it back (`handBackTime` in `internal/txn/outbox/hold.go`). For a purchase that is when its renewal is due.
For a renewal it is halfway to the end of the present hold. From then on the relay still sends the job if it can, but hands it back in place of any wait or retry.
A purchase has since [got its first retry back](lost-answer-resent-under-a-new-hold.md).
The outbox starts a renewal that is due at the hand-back, and does not leave it to a sweep, which might find the job given out again.

A renewal that was turned away, and gave way to its purchase, used to be tried next when the hold expired. It is now tried again halfway there.

## Tests

`TestAJobThatWaitsForAProbeIsHandedBackWhenItsHoldNeedsIt` and `TestAJobThatIsWantedBackIsSentOnceAndNotRetried` in the relay.
`TestAPurchaseIsWantedBackFromItsRelayInTimeForItsRenewal` and `TestARenewalThatIsTurnedAwayIsTriedAgainBeforeTheHoldExpires` in `internal/txn`.

## Cost

One new field of a job. In an outage, one more report for each purchase and renewal. A request that is under way is not cut short, so a service's `timeout` should be well under a sixth of the hold's lifetime.

## The attempt to break it

Ran about 3,000 workflows with holds of 3 to 6 s through outages, lost answers, added homes, restores and killed nodes, and no replica panicked and nothing was bought twice. But the fix hands a purchase back in place of its first retry, so one lost answer near the time of renewal now parks it in doubt, which the build before did not (lost-answer-resent-under-a-new-hold).
