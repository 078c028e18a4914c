# A statement kept the types that its columns used to have

## How it showed

After `ALTER COLUMN kg TYPE numeric`, a committed irreversible statement stored 1234567.89 as 1234570. After `int` became `bigint`, a valid effect was parked.

## Cause

Outside the lane, statements and SQL reads were prepared once for each connection, and a prepared parameter keeps the type that was first inferred.
A rehearsal had the same fault: it went by a description of its table that could be five seconds old.

## Fix

`Driver.run` parses its statement anew in each transaction, as the lane does. A rehearsal describes its tables anew.

## Tests

`TestPGEdgeStatementAfterAColumnIsWidened` and `TestPGEdgeStatementAfterAnIDBecomesBigint`. `TestEdgesOutsideTheLane` has the read and the rehearsal.

## Cost

One more round trip and one parse for each statement outside the lane, and one round trip for each table of a rehearsal.

## The attempt to break it

The other caches of types were read: a call is refused only from a fresh description, and the lane compares its tables' fingerprints before it commits. The ported tests only gained the statements that every tool must now make. Nothing was found.
A column that becomes a domain was later run, in the lane and outside it, and held (`TestVariantsOfTablesAndKeys`).

## Who found it

A reviewer of delivery found it at 1ecd375.
