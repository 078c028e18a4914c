# add-misses-its-own-insert: an add misses the row that its workflow's statement inserts

**Fixed.** Found by a model that tested the databases from outside.

One workflow inserted an account with a statement, and its add then failed with "there is no record".

**Cause.** The add was vetted against the committed row, which is only a guess after a statement. Only a refusal had the database rehearse the earlier writes.

**Fix.** A failure that follows from a row is rehearsed too.

**Test.** `TestAnAddSeesTheRowThatItsRunsStatementInserts`.

**Cost.** A rehearsal before each such failure that follows a write.

**The attempt to break it,** by a model that had not written it. Took from a row, with a lower bound, after the workflow's own statement had inserted it. The result was right.
