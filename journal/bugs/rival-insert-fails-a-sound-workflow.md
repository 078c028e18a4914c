# rival-insert-fails-a-sound-workflow: two workflows race to create a row, and one fails

**Fixed.** Found by a model that checked the cluster against its clients' record.

**How it showed.** 8 of 240 workflows ended with a duplicate key, which no serial order gives.

**Cause.** It is [rehearsal-fails-on-a-racing-insert](rehearsal-fails-on-a-racing-insert.md), found a second time.

**Fix.** The same. See [what a promise rests on](../kept-promises.md).

**Test.** `TestARehearsalThatMeetsARivalsInsertStartsAgain`.

**Cost.** The same.
