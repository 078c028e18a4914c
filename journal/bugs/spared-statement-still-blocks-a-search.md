# spared-statement-still-blocks-a-search: a search was refused after a statement that leaves the records alone

## How it showed

A tester of recent fixes found it, in Python and TypeScript. A search of records in PostgreSQL failed with `INVALID` after an insert into an audit log, though that statement had `touches_records = false`.

## Cause

The refusal that fixed [search-misses-its-own-statement](search-misses-its-own-statement.md) is older than the setting, and did not heed it.

## Fix

A statement with that setting no longer keeps a later search from running. Any other statement before the search still does. Nobody else has tried to break this fix.

## Tests

`TestASearchDoesNotMissItsOwnStatement` in sdk/scenarios has two more workflows.

## Cost

If the setting is untrue, a search misses the statement's change.
