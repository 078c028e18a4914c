# spared-statement-still-blocks-a-search: a search is refused after a statement that leaves the records alone

## How it showed

A tester of recent fixes found it, in Python and TypeScript. A search of records in PostgreSQL failed with `INVALID` after an insert into an audit log, though that statement had `touches_records = false`.

## Cause

The refusal that fixed [search-misses-its-own-statement](search-misses-its-own-statement.md) does not heed the setting.

## Why it stays

Commit ae6320c9 let a search follow such a statement. That caused [a wrong commit](search-misses-a-spared-statements-setting.md), and was undone.
So the refusal is a cost of the older fix. Nothing commits, and its error names the safe way, which is to search before the statement.

## Tests

`TestASearchDoesNotMissItsOwnStatement` in sdk/scenarios expects the refusal.

## The attempt to break it

A tester attacked the fix. (ae6320c9) A search after a plain audit statement gave the right records, also with unsent writes and with a later statement. It was still refused after any other statement, and after the setting had been removed under a running worker. But the fix brought a wrong commit: after a statement that only sets the tenant for row security, for which the setting is true, a search finds nothing, and a room is booked twice. The parent commit refuses that search. See search-misses-a-spared-statements-setting.
