# rehearsal-fails-on-a-racing-insert: a rehearsal takes a rival's insert for a refusal

**Fixed.** Found by a model that tested the databases from outside.

**How it showed.** About a tenth of the workflows that credited one new row failed with a duplicate key.

**Cause.** A rehearsal lacked the lane's `blameInsert`.

**Fix.** It uses that function, and starts again if the row has appeared. See [what a promise rests on](../kept-promises.md).

**Test.** `TestARehearsalThatMeetsARivalsInsertStartsAgain`.

**Cost.** One savepoint for each rehearsal.

**The attempt to break it,** by a model that had not written it. Raced some 2,000 workflows on tables with a second unique index, partitions, or a trigger that inserts a unique row. None failed.
