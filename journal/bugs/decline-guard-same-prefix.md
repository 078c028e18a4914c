# decline-guard-same-prefix: an error that rested on Sluice's own undo was believed, because its text began like the first

## How it showed

A tester of recent fixes found it. A function found no order, opened one, read a price, and raised "cannot order (a long list): too dear". The check of that decline cancelled the order.
The next run found the cancelled order, and raised "cannot order (the same list): you have ordered already". The caller got that second error as validated. So it did when two errors had one text and differed in an attribute.

## Cause

[The guard](decline-reports-its-own-undo.md) let a run decline if it gave the first reason again. The SDKs send only the first 200 bytes of an error's text, but hand the whole error to the caller.

## Fix

That excuse is gone (`gateway/disturbance.go`). A run that may have seen the trace declines only with as many calls of the tool, whatever its reason.
A digest of the whole text would have missed an error's attributes. To hand the caller the first run's error would be wrong where another program really has changed the read.

## Tests

A new case of `TestNoRunEndsOnTheTraceOfItsDeclinesCheck` in `internal/gateway`, and the finder's script.

`TestADeclineDoesNotRestOnAnOpaqueReadThatAnotherProgramHasChanged` relied on the excuse: its second run left out the order that its first had opened. It now has a case that opens the order in both runs, and keeps the old one, which expects `SERVICE_FAILED`.

## Cost

If another program has really changed the read, and the next run makes fewer calls and raises the same error, the caller gets `SERVICE_FAILED`, which quotes that error and names the ways out.
That was already so for a run with another reason. Nothing commits in either case.

## The attempt to break it

A tester attacked the fix. A function that reads, reserves and raises still got its own error with no other program, with one that restocked, and with a timestamp in its read. When another program took the last item, it got SERVICE_FAILED, where the earlier build gave its own, true error, in 4 of 4 runs ([decline-guard-fails-a-rightful-run](decline-guard-fails-a-rightful-run.md)).
