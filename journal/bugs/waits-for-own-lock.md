# waits-for-own-lock: a workflow waited for its own lock for ever

## How it showed

A tester of the connectors found it. A workflow that counted a table's rows and then truncated it never committed, on an idle database. Nor did one that read a materialized view and then refreshed it.

## Cause

SQL reads and absent rows are checked once more after the writes, in a second session. That session waited for the lock which the lane's own had taken, and the driver took it for another program's.

## Fix

The [canceller](caught-lock-timeout.md) reports whose lock a session waited for. If that is the lane's:

- For an absent row, the intent is applied again, and takes the table's lock before it reads. No other program can then insert the row, so there is no second check.
- For a SQL read, the workflow is refused, and the error names `DELETE` and `REFRESH MATERIALIZED VIEW CONCURRENTLY`. To lock first would not do here: the read may use other tables too,
  whose second check prevents a lost update, and `LOCK TABLE` does not take a materialized view.

Only the driver changes, so the fix applies at every level.

## Tests

`TestEdgesOfTheLane`, in `internal/gateway/driver/pgdriver`, has both cases, and both safe ways.

## Cost

Such a workflow holds the lane, and its table's lock, for the 50 ms that it takes to find this out. One with a SQL read must be written in another way.

## The attempt to break it

The finder's two workflows are now refused within 0.1 s and change nothing, and the script was ported to all the ways that the refusal names. DELETE, REFRESH MATERIALIZED VIEW CONCURRENTLY, and an irreversible TRUNCATE or REFRESH all committed at once with the right result on a quiet database, as did four workflows that use an absent record and truncate its table. With rows arriving meanwhile, DELETE counted every row, whether other workflows (467 rows) or another program (1,248 rows) inserted them. The irreversible TRUNCATE counted all 490 rows of other workflows, but removed 94 of another program's 1,220 rows uncounted, so that piece of advice is unsafe (advised-truncate-loses-rows).
