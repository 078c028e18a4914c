# decline-retried-onto-its-own-undo: a decline that could not be validated was tried again, and committed on its own cancelled order

## How it showed

A tester of recent fixes found it. A function looked for an order, opened it, made two reads with request ids, and raised. Its attempt ended with `OVERLOADED`. The next attempt found the cancelled order, and committed.

## Cause

That error was retryable, and a new attempt knows nothing of the last one's calls.

## Fix

The error is final if a reversible call of the attempt has stood.

## Tests

`TestADeclineThatCannotBeValidatedIsFinalIfACallStood` in `internal/gateway`, and the finder's script.

## Cost

Such a workflow fails where another attempt might have got its answers twice. It no longer makes and undoes its calls in five attempts.

## The attempt to break it

Tried the other way in which a decline cannot be validated, two balances that keep moving. That is still tried again, and commits on its own cancelled order (decline-on-busy-balances-retried-onto-its-undo).
