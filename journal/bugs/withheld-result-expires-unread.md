# withheld-result-expires-unread: a commit that was let stand had no result any more

**Fixed.** A model that tested a recovery from outside saw it once.

**How it showed.** A recovery withheld a commit for longer than `outcome_memory`. An operator said `done`, and its caller was told `FORGOTTEN`.

**Cause.** The outcome's time ran in its home while the orderer answered "in doubt" in that home's place.

**Fix.** The recovery keeps the outcome in its own row, which answers for `outcome_memory` from the `done`. To send the outcome to its home again was rejected by reasoning: the history would list it twice, and its old epoch would not raise the horizon that lookups must reach.

**Test.** `TestTheResultOfAWithheldCommitIsKeptFromWhenItStands`.
