# function-misses-a-replaced-row: an UPDATE inside a function changes nothing

**Open.** Found by the model that fixed [statement-misses-a-replaced-row](statement-misses-a-replaced-row.md).

A statement calls a function that updates a row, while another program deletes that row and inserts it again. The workflow commits, and the row is unchanged.
By reading, the same goes for a trigger, a `MERGE`, a view, and a condition that is volatile or uses its `WITH` clause.

**Cause.** The rows are locked first only if the statement's own text shows them. That entry has the other ways that were weighed.

The rule for [plain statements](plain-statements-miss-a-replaced-row.md) does not reach it: a count needs the condition, which only the function has.
To look afterwards for rows that are newer than the statement would scan each table that it has written. That was weighed, and not built.

These need no parsing. They too were only weighed.

| rule | why not |
| --- | --- |
| `REPEATABLE READ`, which reports the concurrent delete | A function that takes an advisory lock and then counts rows would count those from before its wait, and commit wrongly |
| run it again under a table lock if anything has committed meanwhile | On a busy server that is nearly always, and the lock stops every other writer |
| run it twice, and compare the counts of written rows | Both runs can miss |

**Test.** `TestAFunctionMissesNoRowThatIsDeletedAndInsertedAgain` is expected to fail.
