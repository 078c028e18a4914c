# A reversible call whose job was lost was never settled

## How it showed

A gateway's connection broke while a workflow had two reversible calls out, and the workflow then lost a deadlock. One call was never sent, undone or parked, and blocked its resource.

## Cause

The resent LogCall was queued behind the attempt's other call, which closed the deadlock. The resend was then answered with the outcome, and its job stayed with a gateway that had never heard of it.

## Fix

From level 3, a LogCall whose call is pending is answered at once. One that is turned away because its attempt is sealed gives its job back, as one that comes after the outcome does.

## Tests

`TestACallWhoseJobWasLostIsSettledIfItsResendAbortsItsAttempt` in `internal/node`.

## Cost

None.

## The attempt to break it

Scripts were run in which the resend comes after the deadline, and after the switch to level 3, and the call was sent and undone in both. A job does stay with a live gateway that never resends, but the code, which was only read, resends a LogCall for as long as its gateway lives. The test lost only its mark.

## Who found it

A reviewer of the transactions found it at 1ecd375.
