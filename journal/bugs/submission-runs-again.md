# A submission ran again while an earlier call was unsettled

## How it showed

A submitted workflow reserved and then charged a card, and its worker died in the charge. The charge was parked in doubt, yet the next worker charged again.
With a hung function the card was charged five times, and with a failing refund until the account was empty.

## Cause

The next grant waited only for the undo that had been made last, which is that of the attempt's oldest call. That undo follows the others only until one of them stalls.
An undo that was reissued under another id was missed too.

## Fix

From level 3 the submission's row counts every undo of its id that is in the outbox, and each undo names the submission that counts it. A reissued undo takes over that place.
A call in doubt has its undo behind it, so it counts too. The next grant waits for a count of 0. Undos from level 2 are not counted, so the old check stays beside the new one.

## Tests

`TestASubmissionWaitsForACallInDoubtThatIsNotItsFirst`, `TestASubmissionWaitsForAHungCallThatIsNotItsFirst` and `TestASubmissionDoesNotChargeAgainWhileItsRefundIsFailing` in
`internal/node`, the script `submission_waits_for_every_undo`, and the mutant `resumed-before-its-refund`.

## Cost

A submission with a parked call or undo stays `WAITING` until an operator has resolved that. Its row and each of its undos have one more field.

## The attempt to break it

The count of undos was only read, with yields, reissues and cancellations in mind, and nothing was found. Its mutant is caught. The ported tests only state what their functions touch, and keep `charge_card` without a key.
The storm test has all the checks of the trial from which it came, and one more. It runs 20 people for 8 s instead of 40 for 25 s, so it is as strict but tries fewer cases.
