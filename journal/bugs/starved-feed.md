# starved-feed: a full orderer starved the homes' feeds

## How it showed

With slow followers and a flood of commands, an effect came 2 to 4 s after its commit, while a query on another connection took 0.3 s.

## Cause

A home pulled its feed and logged its returns on one connection. The orderer stops reading a connection while a command on it waits for room in the log.

## Fix

The pulls have a connection of their own.

## Tests

`TestKnownLimitAFullOrdererStarvesTheFeedOfAHome` in `internal/node`.

## Cost

Each replica of a home has one more client of the orderer.

## The attempt to break it

It was read, and not run with new cases. Nothing was found, and the original case is unchanged.

## Who found it

It was known before 1ecd375, and a reviewer of the known limits reproduced it there.
