# stop-in-a-forked-child: a forked child withdrew its parent's functions

## How it showed

A child inherited a SIGTERM handler that called `app.stop()`. After it was terminated, the parent was never again asked to run its functions.

## Cause

`stop` wrote an empty registration on the socket that the child had inherited. Only `close` asked which process it was in.

## Fix

`App.stop` and `Server.stop` return at once in a forked child, before they take any lock.

## Tests

`TestStopInAForkedChild` in internal/lab/repro.

## Cost

None.
