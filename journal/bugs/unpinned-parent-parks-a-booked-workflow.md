# unpinned-parent-parks-a-booked-workflow: a parent outside the columns is deleted under a promise

**Fixed.** Found by a model that tested the databases from outside.

**How it showed.** Another program deleted a load's driver during the call. `ON DELETE SET NULL` changed the load, and a check then refused the promised put.

**Cause.** Present parents were pinned from the record's value, which lacks the columns that are not configured.

**Fix.** One statement copies them from the row itself. It replaces `pinPresentParents`. See [what a promise rests on](../kept-promises.md).

**Test.** `TestAPromiseIsMadeOnlyIfItCanBeApplied`.

**Cost.** One more pin for such a row.

**The attempt to break it,** by a model that had not written it. During a parked promise, a delete and a change of key of an unconfigured parent were both refused.
