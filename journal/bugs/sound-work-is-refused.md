# sound-work-is-refused: a second put is refused after a trigger has normalized the first

**Open.** Found by a model that read the journal.

A run stores an address, which a trigger puts in lower case. It then stores another, and its commit is refused. Nothing takes effect, and the error says to read the record in between.

**Cause.** The lane cannot tell that from a new stock which was worked out from one that a trigger has capped: see [the SDKs' contract](../sdk-contract.md).
A put does not say what it was worked out from. A fix would repair the run with the trigger's value, and none was built.

**Test.** `TestARowThatATriggerHasNormalizedCanBePutAgain` is expected to fail.
