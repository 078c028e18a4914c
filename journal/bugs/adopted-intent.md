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

A checkpoint that an older build took between the adoption and the verdict has lost the seal. It loads, but takes no entry, since a replica with an older checkpoint would commit the intent.
The error says to start that replica empty, or else to use `sluice recover`. A recovery or a restore parks the intent in doubt, and loses what follows the checkpoint.

## Tests

`TestABeginThatAdoptsAnAttemptWithAnIntentDoesNotStopTheReplicas`, `TestAGrantCannotAdoptAnAttemptThatAwaitsItsVerdict`, `TestACommandUnderAGrantLeavesAnIntentItsSeal`,
`TestHostileAdoptingAnAttemptThatHasAnIntentDoesNotStopEveryReplica`, and the script `submission_adopts_only_its_own_attempt`.

## Cost

None.

## The attempt to break it

Run: a checkpoint whose intent has lost its seal, with a deciding call and with a lane. It could not even be recovered, which is fixed: `TestACheckpointThatHasLostAnIntentsSealCanBeRecovered`.
The deferral was only read, and its mutant is caught. The four tests lost their marks, one gained `resources = []`, and all are as strict.

## Who found it

A reviewer of security found it at 1ecd375.
