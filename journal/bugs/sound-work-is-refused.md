# sound-work-is-refused: a second put is refused after a trigger has normalized the first

**Open.** Found by a model that read the journal.

A run stores an address, which a trigger puts in lower case. It then stores another, and its commit is refused. Nothing takes effect, and the error says to read the record in between.

**Cause.** The lane cannot tell that from a new stock which was worked out from one that a trigger has capped: see [the SDKs' contract](../sdk-contract.md).
A put does not say what it was worked out from. No fix was built, for these two runs send the same calls.

| run | its puts | the trigger makes of the first | to commit would be |
| --- | --- | --- | --- |
| sets a stock twice | 120, and then 119 | 100 | right |
| sets a stock, and takes one from its own copy | 120, and then 119 | 100 | wrong, since 99 are left |

To wait changes nothing, and a repair has no answer to correct, since neither run has read the row.

**Test.** `TestARowThatATriggerHasNormalizedCanBePutAgain` is expected to fail.
