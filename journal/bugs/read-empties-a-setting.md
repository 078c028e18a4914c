# A read emptied a setting for its own workflow's write

## How it showed

A tester of recent fixes found it, with real processes. A PostgreSQL read called `set_config`. Its workflow's insert then stored an empty string, where the column's default gives `'system'` for an undefined setting. A second read of the setting never committed.

## Cause

The lane repeated the read in its own session, and a rollback leaves a setting defined and empty. The driver looked for such settings between intents, but not between steps.

## Fix

If the database's code reads a custom setting that is undefined, a read that another step follows is repeated in a session of the pool. Reads come before all of an intent's writes, so that session sees the same rows, provided that the intent is the first of its transaction.

## Tests

`TestAReadLeavesNoSettingToItsOwnWorkflow`.

## Cost

In such a database, each of those reads takes a session of the pool once more, and a workflow that only reads, in several steps, starts a new transaction. This was not measured. Reading the setting within `nullif`, or giving it a default, avoids both.

## The attempt to break it

A tester attacked the fix. Sixteen callers ran reads, increments, reads that define a setting and a TRUNCATE, with the default pool and with one connection. All 1,152 workflows of each run committed, no update was lost, and no row had an empty author, where the earlier build stored 230. With a computed setting name, workflows took about a quarter longer and 30% more sessions, in one pair of runs on a busy machine.
