# patience-starves-bystanders: a longer wait for one row held up workflows on other rows

## How it showed

A tester of the PostgreSQL driver's fixes found it. One other program locked a random row for 300 ms at a time. Workflows on rows that nobody locked then waited for up to 6.6 s, and 22 s with three such programs, where they had waited under 0.2 s.

## Cause

The fix of [busy-row-starves](busy-row-starves.md) doubled the lane's wait for a row with each new holder, even if the row had been written in between. The wait was also charged to the intent's kind, so that all writes to that table were rationed.

## Fix

That fix is undone, and its bug is open again. The lane waits about 20 ms for any lock.

A repair was tried first, which forgot a row once it was written and charged no such wait to the kind. It cured the case above. But with six programs queueing for two rows, workflows on other rows and other tables
still waited for 2.7 s, and some on the busy rows aborted. A queue on one row must not hold up the workflows that do not use it.

## Tests

`TestALockThatChangesHandsHoldsUpNobodyElse`, in `internal/gateway/driver/pgdriver`.

## Cost

A workflow waits for as long as other programs keep a lock that it needs busy.
