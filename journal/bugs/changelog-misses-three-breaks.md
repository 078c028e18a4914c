# changelog-misses-three-breaks: the changelog of 0.3.0 leaves out three breaks

**Fixed.** Found by a model that read the documents.

## How it showed

It did not say that Python's `tx.start` aborts if its result is never read, that changes which overlap through it abort, or that `@sluice.recorded` is gone.

## Cause

They were left out of the table of upgrade steps.

## Fix

The changelog names all three.

## Tests

None was added, since no behaviour has changed.
