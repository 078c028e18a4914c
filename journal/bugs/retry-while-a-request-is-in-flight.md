# retry-while-a-request-is-in-flight: an operator could retry a request on which its service was still at work

## How it showed

A tester of the operator's tools found it. A gateway was killed during a mail that took 20 s of its 60 s time-out. The mail was parked within seconds, the operator found none at the service and retried it, and two went out. A charge that was given up stood with no refund. The same happened to a function after a home's recovery, and to a call with a key whose resend was refused as a duplicate.

## Cause

The fix of [retry-while-still-running](retry-while-still-running.md) marked only the doubt about a function whose worker was lost from sight.

## Fix

From protocol level 3 the mark is set for every driver when another relay may have sent the call. For a call with a key, the relay first logs a deadline that is no earlier than that copy's. A restore sets it on an effect whose logged deadline is still ahead. `retry` and `give-up` are refused until then.

[A later fix](retry-after-a-cut-connection.md) has replaced the mark with a time, and covers the sends of a lost history too.

## Tests

`TestTheDoubtAboutAnotherRelaysRequestLastsUntilItsDeadline` in `internal/gateway/relay`, and `TestAnEffectThatWasOnItsWayAtARestoreIsNotRetriedBeforeItsDeadline` in `internal/txn`. In the finder's scripts each early command is now refused, and the charge stays parked.

## Cost

An operator waits for up to one time-out of the service.

## The attempt to break it

An early retry was refused after a gateway's loss, with and without a key or a home, and after a recovery for a call with no key. It is still accepted after a cut connection or a 502, and for a call with a key after a restore or a recovery: see retry-after-a-cut-connection.
