# stop-in-a-forked-child: a forked child withdrew its parent's functions

## How it showed

A child inherited a SIGTERM handler that called `app.stop()`. After it was terminated, the parent was never again asked to run its functions.

## Cause

`stop` wrote an empty registration on the socket that the child had inherited. Only `close` asked which process it was in.

## Fix

In a forked child `App.stop` only forgets the parent's connection, and `Server.stop` returns at once. Neither takes a lock of the parent's.

## Tests

`TestStopInAForkedChild` in internal/lab/repro.

## Cost

None.

## The attempt to break it

A child that stopped the app could never start it again, since it kept its parent's connection. It now forgets that connection, and `restart_in_a_forked_child` was run to show it.

## Who found it

A reviewer of the SDKs found it at 1ecd375.
