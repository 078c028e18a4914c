# get-is-repaired-to-an-outdated-value: a repair shows a row as it was before a statement

**Not a wrong commit.** It was seen twice, by a model, and not traced at first.

A run reads 100 cents. One workflow adds 50 through the record, and another sets 110 by SQL. The run is repaired to 150.

**Cause.** A repair takes the log's hint, which is from the last verdict on that record. A statement's verdict reports no rows.
The lane then finds that value stale, and a second repair gives 110. So it costs one more run, and neither a commit nor a decline rests on 150.

**Test.** `TestNoRunEndsOnARowAsItWasBeforeAStatement`.
