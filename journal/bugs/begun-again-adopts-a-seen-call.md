# An attempt that was begun again adopted a call whose effect it had read

## How it showed

A gateway was slow to log a call, and its caller began the same attempt on another. The call then took effect. The new run read that effect, and then made the very same call, which the log answered as a repeat.
The run could so commit on a read that had seen its own later call.

## Cause

The fix of [begun-again](begun-again.md) aborts a seal whose gateway has not heard of a pending call. By the seal, this gateway had heard of it.

## Fix

From level 3 a pending call names the Begin through which it was first logged. A gateway that is given another Begin's call, which it did not know of, aborts the attempt if it has a read or a call that overlaps it.
The error is retryable. A call that was merely sent to two gateways is still made once, and commits.

## Tests

`TestAnAttemptThatIsBegunTwiceCannotAdoptACallThatItHasAlreadySeen` and `TestACallThatIsSentToTwoGatewaysIsMadeOnce` in `internal/gateway`.

## Cost

Ten more bytes in each reversible call and its reply, from level 3.

## The attempt to break it

A tester forced the race with a paused gateway, and the attempt aborted. 1,357 workflows went through 12 kills of a gateway with no error or undo.

## Who found it

A developer found it, while fixing or attacking related code.
