# An application's own SQLSTATE was retried for ever

## How it showed

A trigger raised `U0001`. A reversible statement, a SQL read and a rehearsal each got no answer, and the statement blocked its resource for later workflows.

## Cause

Outside the lane, only a list of known classes counted as refusals. The lane has the opposite default.

## Fix

Both now refuse unless the error is known to pass. Whatever `RAISE` raises is a refusal, except for `40001`, `40P01` and `55P03`, with which an application asks for another try.
A read, a rehearsal or a reversible call gets such tries for half of its time, and is then refused.

## Tests

`TestPGEdgeOwnSQLStateIsARefusal`, and `TestEdgesOutsideTheLane` for other codes.

## Cost

A request that the application keeps putting off is refused after 5 s, with the default `timeout`.

## The attempt to break it

A trigger that always raises `40001`, as a check of a row's version does, still had a reversible call sent until its key expired, with its resource blocked. That is fixed in `pgdriver/again.go`,
and `askedAgainForEver` in `TestEdgesOutsideTheLane` was seen to fail without it. An irreversible effect or an undo is still retried for as long as its service allows, since it is owed.
`raisedCodes` no longer expects `Retry` for a read with those codes, because the driver now makes the tries itself.
A second reader found that this left nothing to show that a read gets another try at all, since `askedAgainForEver` also passes if it is refused at once.
`readAskedAgain` now shows it for both codes, and the test is as strict as it was.

## Who found it

A reviewer of delivery found it at 1ecd375.
