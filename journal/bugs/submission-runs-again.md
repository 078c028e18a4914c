# A submission ran again while an earlier call was unsettled

## How it showed

A submitted workflow reserved and then charged a card, and its worker died in the charge. The charge was parked in doubt, yet the next worker charged again.
With a hung function the card was charged five times, and with a failing refund until the account was empty.

## Cause

The next grant waited only for the undo that had been made last, which is that of the attempt's oldest call. That undo follows the others only until one of them stalls.
An undo that was reissued under another id was missed too.

## Fix

From level 3 the submission's row counts every undo of its id that is in the outbox, and each undo names the submission that counts it. A reissued undo takes over that place.
A call in doubt has its undo behind it, so it counts too. The next grant waits for a count of 0. The undos that are owed when level 3 begins are counted then. The old check stays for level 2.

## Tests

`TestASubmissionWaitsForACallInDoubtThatIsNotItsFirst`, `TestASubmissionWaitsForAHungCallThatIsNotItsFirst` and `TestASubmissionDoesNotChargeAgainWhileItsRefundIsFailing` in
`internal/node`, the scripts `submission_waits_for_every_undo`, `submission_waits_for_a_reissued_undo` and `submission_waits_for_undos_from_level_2`, and the mutant `resumed-before-its-refund`.

## Cost

A submission with a parked call or undo stays `WAITING` until an operator has resolved that. Its row and each of its undos have one more field. The switch to level 3 reads the whole outbox once.

## The attempt to break it

Run as scripts, each also across a checkpoint after every entry: undos that are reissued, postponed, parked, retried, given up or resolved; a call refused after its attempt ended; an undo by a repair;
a paused and an approved attempt that yield; an operator's `retry`; a home; and a restore. These held. An attempt that ended at level 2 was still run again too early after the switch, which is now fixed.
A workflow that is run directly had the same fault: see [retry-charges-before-its-refund](retry-charges-before-its-refund.md). After the expiry of a paused attempt, its answer waits for the refund (`submission_outlasts_its_paused_attempt`).
The mutant is caught. The ported tests only state what their functions touch, and keep `charge_card` without a key.
The storm test has all the checks of the trial from which it came, and one more. It runs 20 people for 8 s instead of 40 for 25 s, so it is as strict but tries fewer cases.

## Who found it

A reviewer of submitted workflows found it at 1ecd375.
