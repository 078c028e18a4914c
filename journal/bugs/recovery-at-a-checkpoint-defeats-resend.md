# recovery-at-a-checkpoint-defeats-resend: a recovery from a log that ends at its checkpoint had no date

**Fixed.** Found by a model that tested the operator's tools from outside.

**How it showed.** `recover` said "an unknown time". `resend` sent nothing, and a sleeper that was due in a week was parked.

**Cause.** The time came only from the entries that were replayed.

**Fix.** The orderer's checkpoint has the time of its last entry, and that is used. A home's has none, so its effects are still left to `resolve` in this case.

**Test.** `TestARecoveryIsDatedByItsCheckpointIfNoEntryFollows`.

**The attempt to break it,** by a model that had not written it. Only read the change and reran its script, which passes.
