# An outcome expired while a home owed its write

## How it showed

A blind add committed before the first home was added, and its write went to that home. After `outcome_memory` the outcome was unknown, and the id committed again.

## Cause

The built-in home kept a commit only for the effects in its own outbox (against H5).

## Fix

From level 3, once a home is in use, it goes by the spans of all homes' effects, as the other homes and the sweep do.

## Tests

`TestACommitIsKeptWhileItsDeferredWriteIsOwedByAnAddedHome` in `internal/txn`.

## Cost

Outcomes near an owed effect are kept a little longer.

## The attempt to break it

Only read: the lookup and the sweep now go by the same spans once a home is in use. Nothing was found.

## Who found it

A reviewer of storage, homes and restores found it at 1ecd375.
