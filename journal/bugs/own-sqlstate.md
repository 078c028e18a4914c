# An application's own SQLSTATE was retried for ever

## How it showed

A trigger raised `U0001`. A reversible statement, a SQL read and a rehearsal each got no answer, and the statement blocked its resource for later workflows.

## Cause

Outside the lane, only a list of known classes counted as refusals. The lane has the opposite default.

## Fix

Both now refuse unless the error is known to pass. Whatever `RAISE` raises is a refusal, except for `40001`, `40P01` and `55P03`, with which an application asks for another try.

## Tests

`TestPGEdgeOwnSQLStateIsARefusal`, and `TestEdgesOutsideTheLane` for other codes.

## Cost

None.
