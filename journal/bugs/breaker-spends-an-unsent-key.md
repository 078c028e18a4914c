# An effect that was never sent was parked in doubt, after waiting for a probe

## How it showed

A service could not be reached, and many effects waited for it. When it came back, some were parked with "there was no answer within the key's lifetime", although no request for them had ever left.
The documents say that the `key_lifetime` of such an effect does not run. A tester of the core found it by reading.

## Cause

A key's age counts from the grant of its job, and starts again when a relay hands the job back as never sent. A relay did that only after failures.
But while the breaker is open a job makes no request until it wins a probe, of which there are 20 a second. So with enough jobs, or a short lifetime, a job could stay for all of that lifetime.
A job that was handed back before its first failure, as by a gateway that stops, did not count as never sent either.

## Fix

A job that has never been sent is handed back once it has waited at the breaker for an eighth of its key's lifetime. Any job that no request has left for is reported as never sent. Only the relay changes, so this applies at every level.

## Tests

`TestAnUnsentJobDoesNotSpendItsKeyWaitingForAProbe` in the relay, for a committed effect and for a reversible call.
On real processes, 600 mails waited for a closed port for about three lifetimes of 10 s. Before the fix 568 were parked, and after it all were delivered.

## Cost

Each waiting job costs eight commands in a `key_lifetime`, and pauses for 4 s after each.
