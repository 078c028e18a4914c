# `result()` raised an ordinary error for a workflow that had committed

## How it showed

A Python workflow with the hint `-> int` committed 2.5. `Handle.result()` raised Pydantic's `ValidationError`, which by the SDK's promise means that nothing committed.

## Cause

The error from restoring the result's type was passed on as it was.

## Fix

It is now the cause of a `CommittedError`, whose `result` has the plain value. Go did that already, and TypeScript restores no types.

## Tests

`repro.TestErrorForACommit`.

## Cost

None.

## The attempt to break it

This was only read, in Python: a handle's result, a repeated id, the observer and `after_commit`. Nothing was found.
