# A statement that set its role or search path was never delivered

## How it showed

An irreversible statement called a function that does `SET LOCAL ROLE`. Its workflow committed, and its row never appeared.

## Cause

The driver then recorded the answer in `sluice_calls` under the statement's settings. That failed, and was retried. A statement that made its transaction read-only did the same.

## Fix

The driver releases the statement's savepoint and resets the session before it records the answer, and makes the commit durable again in case the statement has turned that off.

## Tests

`TestPGEdgeStatementThatSetsItsRoleOrPathIsDelivered`, and `TestEdgesOutsideTheLane` for the read-only mode.

## Cost

Ten small statements, in a round trip that was made anyway.

## The attempt to break it

The same setting was tried within the lane, followed by a write of a record in the same workflow. That found a new bug, [search-path-moves-records](search-path-moves-records.md).
The ported test only gained the statements that every tool must now make, and is as strict.

## Who found it

A reviewer of delivery found it at 1ecd375.
