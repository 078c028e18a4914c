# decline-guard-lost-by-a-plain-caller: a Begin with no incarnation did not hear of the check

## How it showed

A tester of recent fixes found it. A plain caller lost its gateway after a decline's check, began the attempt again on another, and committed on the cancelled order.

## Cause

Such a `Begin` is logged only if the attempt has calls, and the check had undone the only one.

## Fix

It is also logged if the attempt [has been checked](decline-guard-lost-with-its-gateway.md).

## Tests

`TestNoRunEndsOnTheTraceOfItsDeclinesCheck` in `internal/gateway`, and the finder's script.

## Cost

None.

## The attempt to break it

Only read the fix, and saw nothing wrong.
