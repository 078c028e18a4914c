# first-apply-at-level-2-not-counted: an id paid twice if the raise at level 2 was the first change of the configuration

## How it showed

A tester of recent fixes found it. On a real upgrade from 1ecd375, `outcome_memory` had been raised by the cluster's first `config apply`. An id that had been forgotten before that ran again, though it gave `first_tried`.

## Cause

The fix of [raised-memory-at-level-2](raised-memory-at-level-2.md) took version 1 for the first file. That is version 0.

## Fix

Version 1 counts.

## Tests

`TestARaiseAtLevel2CountsThoughItIsTheFirstChangeOfTheConfiguration` in `internal/txn`, and the finder's script.

## Cost

A version 1 that only a worker's declaration has made counts as a raise too.
