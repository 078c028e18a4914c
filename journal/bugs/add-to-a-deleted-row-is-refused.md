# add-to-a-deleted-row-is-refused: an unbounded `add` to a row that a rival then deletes can end with `REFUSED_AT_COMMIT`, and is not repaired

**Open.** Found by a model that worked on other fixes.

A run adds to a row, and another workflow deletes the row. The commit is refused with 23502, for a `NOT NULL` column. A repair should have told the run "there is no record".

**Cause.** By reading, the add is sealed with no condition that its row exists. The lane then tries to insert a row with only that column.

No fix was built. The seal would have to say that the add relied on the row's existence, without relying on its value.

**Test.** `TestAnAddToARowThatARivalHasDeletedIsRepaired` is expected to fail.
