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
