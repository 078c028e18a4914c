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

## The attempt to break it

A real process ran for 5 ms in every 205, under floods from 300 callers: on kept HTTP connections, over gRPC, and on a new connection for each request. That was run once, and not kept.
New connections for `/health`, for gRPC and for a stream were all served, within 0.9 s, 1.1 s and 1.2 s under the three floods.

## Who found it

A developer found it, while fixing or attacking related code.
