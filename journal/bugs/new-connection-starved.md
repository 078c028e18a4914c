# A starved gateway did not serve new connections

## How it showed

While a gateway that was starved of CPU had all that it could do on kept HTTP connections, a request on a new one waited until that ended, even for `/health`.

## Cause

A connection's first request got only the places in a round that the other requests had left, and eight of those left none.

## Fix

First requests get at least one place in each round. Kept connections keep all eight of theirs.

## Tests

`TestAStarvedProcessServesANewConnectionInEveryRound`. `TestAStarvedProcessServesKeptConnectionsFirstAndShutsOutNothingElse` pinned the round with no place,
and now expects 1, 4 and 7 first requests where it had 0, 4 and 8.

## Cost

A starved round starts up to nine requests, where it started eight. A new connection still waits its turn behind a flood of other new ones.
