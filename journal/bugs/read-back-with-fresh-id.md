# A read-back never committed if its write had a fresh request id

## How it showed

The simulator's first seeds with arguments that differ in each run did not settle (4000000000781 and 4000000000755, at the time). A workflow put a value that its database rounds, with a request id beside it, and read it back. Every attempt was stale 16 times.

## Cause

What the database had stored was remembered under all the arguments of the earlier writes, so the next run never found it.

## Fix

For a record's write, only the record and the operation count, which is all that the decider sees.

## Tests

`TestWhatADeciderStoredIsRememberedThoughThePutHasAFreshRequestID` in `internal/gateway`.

## Cost

None.

## The attempt to break it

A run with two puts and a get, each with a fresh request id, was shown the stored value, and a repair that put another value was not. That was run once and not kept. A fresh id inside the stored value, or among a statement's arguments, is still part of what is remembered. Running those cases found [a further bug](read-back-after-a-fresh-value.md).

## Who found it

A developer found it with the simulator.
