# queue-search-is-refused-for-good: another program's changes are taken for a trigger's

## How it showed

A tester of recent fixes found it. A workflow made 20 to 40 writes with a slow audit trigger, and then searched a queue that another program filled and drained.
Four of about 450 such workflows ended with `REFUSED_AT_COMMIT`, which blamed a trigger. None of 245 did at ac2fae30, and none did with fast triggers. Nothing wrong commits.

## Cause

It is a cost of [the fix of search-misses-its-own-trigger](search-misses-its-own-trigger.md). If a search in its place among the writes differs twice, while the same search before the writes does not, and the lane's transaction is 250 ms old, the lane blames the writes.

## Why it stays

The two misses found different keys, but so would a trigger that makes a new key or time in each try. To repair such a workflow would have it go round for ever.
The refusal is visible, and its error names the safe way, which is to search before the writes.

## Tests

`TestSearchesInPlace` covers the tries that the lane makes before it refuses. No test forces another program to change the result in each of them.
