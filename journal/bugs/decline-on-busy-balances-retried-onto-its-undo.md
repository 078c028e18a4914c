# decline-on-busy-balances-retried-onto-its-undo: a decline on two busy balances was tried again, and committed on its own cancelled order

## How it showed

A tester of recent fixes found it. A function looked for an order, opened it, and gave up on two balances that other programs kept changing. Its next attempt found the cancelled order, and committed.

## Cause

The fix of [decline-retried-onto-its-own-undo](decline-retried-onto-its-own-undo.md) made one of the two errors for a decline that cannot be validated final, and not the other.

## Fix

Both go through one rule.

## Tests

`TestADeclineOnBusyBalancesIsFinalIfACallStood` in `internal/gateway`, and the finder's script.

## Cost

As in that entry.
