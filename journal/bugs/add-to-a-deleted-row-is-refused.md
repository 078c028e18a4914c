# add-to-a-deleted-row-is-refused: an unbounded `add` to a row that a rival then deletes can end with `REFUSED_AT_COMMIT`, and is not repaired

**Fixed.** Found by a model that worked on other fixes.

A run added to a row, and another workflow deleted the row. The commit was refused with 23502, for a `NOT NULL` column. A repair should have told the run "there is no record".

**Cause.** The add was sealed with no condition that its row exists. The lane then tried to insert a row with only that column.

**Fix.** The lane calls an add stale if its row is missing, and the check that the call has passed would now fail it.

**Test.** `TestAnAddToARowThatARivalHasDeletedIsRepaired`.

**Cost.** None.

**A wrong guess.** The seal was thought to need a new condition. But an add that has seen no row is already an exact step, so any other has relied on its row or could create one.
