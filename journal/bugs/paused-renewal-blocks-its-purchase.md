# paused-renewal-blocks-its-purchase: a purchase with a good hold waited out its renewal's pause

## How it showed

A tester of the core found it. A purchase with a hold of 12 s waited 9 s for a mail. Its renewal, at 8 s, got one 429 with `Retry-After: 20`.
The purchase was not sent when the mail had gone, so its hold expired, another customer bought the seat, and the purchase was parked.

## Cause

A renewal gave way to its purchase only at the moment when it was handed back, and only if nothing else was in the purchase's way by then. Nothing looked again when the mail ended.

## Fix

The outbox also looks when an effect that the purchase follows ends, and when a purchase takes over a stand-in's renewal (`yieldIfPaused` in `internal/txn/outbox/hold.go`).
A renewal that is in its pause then gives way by the same rule. One that a relay has, or that only waits for its turn, is treated as before.

## Tests

`TestAPausedRenewalDoesNotKeepBackAPurchaseWhoseTurnComesLater` in `internal/txn`. In the finder's case the purchase is now made at 9 s.

## Cost

None is known. Renewals exist only from level 3.

## The attempt to break it

Only its author has tried, with the simulator's seeds that have expiring holds.
