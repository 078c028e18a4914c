# A worker could stop all three replicas by adopting an attempt with an intent

## How it showed

A worker took a submission's grant, ran the id directly with a deciding call, and began the same attempt under the grant while the intent awaited its verdict.
Every replica panicked at the verdict, and again at each start. `sluice recover` panicked too.

## Cause

Any command under the present grant adopted the attempt that it named. Adoption ends an attempt's waits, and an intent's seal is one of them.

## Fix

A command that would adopt an attempt with an intent is deferred until the verdict, as one of a later incarnation is. That holds at every level, since the old rule led only to the panic.
From level 3 a grant also adopts only the attempt that its assignment names, so it cannot take over a direct run at all.
The other callers of `endWaits` were read: each is behind the deferral, or requires that the attempt has no seal.

A checkpoint that an older build took between the adoption and the verdict has lost the seal, and still cannot be loaded.

## Tests

`TestABeginThatAdoptsAnAttemptWithAnIntentDoesNotStopTheReplicas`, `TestAGrantCannotAdoptAnAttemptThatAwaitsItsVerdict`, `TestACommandUnderAGrantLeavesAnIntentItsSeal`,
`TestHostileAdoptingAnAttemptThatHasAnIntentDoesNotStopEveryReplica`, and the script `submission_adopts_only_its_own_attempt`.

## Cost

None.
