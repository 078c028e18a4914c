# A hold that its service only repeated was taken for renewed

## How it showed

A developer confirmed it, from a suspicion. A venue answers a second request for a seat with the hold that the buyer already has, and does not extend it.
The outbox counted a new lifetime from that answer. The seat was free once the hold had really expired, and the purchase was sent on that hold.

## Cause

Every successful answer to a renewal counted as a new hold.

## Fix

Renewals exist only at level 3. A renewal's job carries the purchase's holds that may not have run out. If the answer names one of them, by the values that the undo takes from it, the relay reports a refusal.
The hold is then undone at its expiry and made again, as at any venue that gives one hold for a seat.

A venue that does extend the hold can give the very same answer, so only the user can tell the two apart. `repeat_extends = true` on the hold's tool says that it does.
If the undo takes nothing from the result, no answer identifies a hold, and the declared `lifetime` is believed for each accepted request.
It is also believed once a hold that could not be undone must have run out, since a venue may give each hold of a seat the same id.

## Tests

`TestAHoldThatItsServiceOnlyRepeatsIsNotTakenForRenewed` in `internal/txn`, and `TestARenewalThatIsAnsweredWithTheOldHoldIsRefused` in the relay.

## Cost

Two new fields and one new key. Without that key, a venue that extends holds has the seat free for one round trip in each lifetime, and an unanswered purchase there waits until its hold must have run out.
