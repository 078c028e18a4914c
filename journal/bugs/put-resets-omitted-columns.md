# put-resets-omitted-columns: a partial put resets the other columns

**Fixed.** Found by a model that read the documents.

The manual said so. In the test, a put of a balance took a customer from "gold" back to "basic".

**Cause.** A put replaced the whole record, and an omitted column meant its default.

**Fix.** Such a put fails if the row exists and the column would change. It is validated against the row, so one that another program inserts meanwhile is safe too. To keep the omitted columns instead would have silently changed what a documented put does.

**Test.** `TestAPutResetsNoColumnThatItOmits`.

**Cost.** A put that omits a column is no longer blind, so it loads its row.

**The attempt to break it,** by a model that had not written it. Inserted or deleted the row during the run, and inserted it by the run's own statement: nothing was reset. A put fails needlessly if the omitted column already has its default.

**Another attempt,** by another such model. Broken by a second put in the same workflow, which erased what an insert trigger had filled in: second-put-erases-a-filled-column.
