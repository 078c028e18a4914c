# notify-trigger-fails-a-picked-job: a `NOTIFY` on insert keeps a worker from deleting the job that it has got

**Fixed.** Found by a model that tested the fixes from outside.

A worker picked a job from a snapshot's list, which joins the customers. It got that job's row and deleted it. Another job had arrived meanwhile, and the delete failed with "could overwrite what list_jobs returns".
The table has only an `AFTER INSERT` trigger that calls `pg_notify`. A foreign key with only `ON UPDATE CASCADE` does the same. A delete fires neither.

**Promise.** [Reports](../../docs/reports.md#writes-after-a-snapshot): "The surest way is to repeat the snapshot's own call, or to `get` the whole row."

**Cause.** Since [get-clears-a-deletes-cascade](get-clears-a-deletes-cascade.md), `cascadesInto` in `gateway/run/independent.go` relies on `Known` and `Cascades`. `writtenSQL` in pgdriver's `overwrites.go` counts a trigger whatever its event, and follows `confupdtype` for a delete too. 341ee262 commits both.

**Fix.** The delete of a record counts only the triggers and foreign keys that a delete fires.

**Test.** The script of this name, which CI plays.

**Cost.** None.

**The attempt to break it,** by a model that had not written it. Put the NOTIFY on DELETE, with a snapshot's get of another table. The delete fails: [delete-fails-for-an-unrelated-get](delete-fails-for-an-unrelated-get.md).
