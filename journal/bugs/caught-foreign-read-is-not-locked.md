# caught-foreign-read-is-not-locked: a booking rests on a foreign table that a caught block has read

**Open.** It is what remains of [promise-misses-a-caught-block](promise-misses-a-caught-block.md). The author of that fix named it.

**How it shows.** A PL/pgSQL function reads whether a customer is open from a `file_fdw` table, in a block that catches `no_data_found`. Another program closes her during the deciding call, and her order still commits. Without the block, the workflow is refused before the call.
With `postgres_fdw`, PostgreSQL refused to prepare the same order, so nothing was booked.

**Cause.** A caught block gives up its locks, so [its tables are found by their counters](../locking-what-was-read.md). A foreign table has none.

**What is left to try.** To refuse a promise whose read may catch errors, if the role may read any foreign table. That also refuses sound work.

**Test.** `slow/assumptions/caught_foreign_read_is_not_locked.py`, which is expected to fail.
