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

A result that Python cannot parse was run: a whole number of 5,000 digits. A handle, `app.result` and a repeated id each parsed it unguarded, so the caller of a commit got a `ValueError`. Such a number is now a `Decimal`, and `repro.TestAnUnreadableResultIsStillACommit` shows it. The observer and `after_commit` were only read.

## Who found it

A reviewer of the SDKs found it at 1ecd375.
