# A late word about an earlier grant removed the adopted attempt from its gateway

## How it showed

It was found by reading. A run leaves its worker with a slow call in flight, and the next grant adopts the attempt on the same stream. The old call then reaches its deadline, and learns that it is suspended.
The gateway forgot the new run, whose next request was told `UNAVAILABLE`. Nothing was lost.

## Cause

A session removed an attempt by its id and number, which an adopted attempt shares with its earlier grants.

## Fix

It removes only the very attempt that has ended. No replica sees this, so it holds at every level.

## Tests

`TestTheEndOfAnEarlierGrantDoesNotRemoveTheAdoptedAttempt` in `internal/gateway/apiserver`.

## Cost

None.

## The attempt to break it

A tester's load had calls that outlasted their deadlines, and held. The race itself was not forced.

## Who found it

A developer found it, while fixing or attacking related code.
