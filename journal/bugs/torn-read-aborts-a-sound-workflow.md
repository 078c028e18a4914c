# torn-read-aborts-a-sound-workflow: a repeat that follows from stale reads aborts for good

**Fixed.** Found by a model that tested the clients from outside.

## How it showed

A workflow paged the primary and then the backup. Another swapped them between its two reads. The first saw one person twice, and aborted as "called twice". A submitted one was parked.

## Cause

The SDKs ended the attempt at once, so nothing validated the reads that had led to the repeat.

## Fix

A repeat is a decline. The second call is not sent, and the run cannot go on. The gateway validates the run, and repairs it if it was stale. Otherwise the caller gets the same error as before.
Mistakes in a program's structure, such as a busy `tx`, still abort at once, since calls may be in flight.

## Cost

A true repeat is reported one validation later.

## Tests

The clauses under this name in sdk/scenarios/contract_test.go, which all three SDKs play. It failed in each SDK before the fix.
