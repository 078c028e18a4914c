# A check or an add never committed after a write with a fresh id in it

## How it showed

Alone on an idle database, a workflow made a statement with a fresh id among its arguments, which emptied a row, and then checked that row or took from it. Every attempt was stale 16 times.
A workflow that put a new value in a deciding store in each run, read it back and declined, ended with `OVERLOADED` in place of its own error.
And a read-back of a sequence's number, beside a fresh id, was blamed on another program and tried again, where it should have been refused with its reason.

## Cause

What a decider has stored is remembered under the run's earlier writes, and no later run makes those writes again.
A `get` got past that, because it is [rehearsed after two corrections](sixteen-read-backs.md). Other operations were not, and a correction by a decline's review did not count.

## Fix

After two corrections, by a verdict or by a review, every operation that can be stale is rehearsed if it follows the run's own writes.
A verdict that does not find what the rehearsal found counts towards the refusal of a value that varies, whatever the run wrote.

## Tests

`TestPGReadBackAfterAWriteWithAFreshID` in `internal/gateway/driver/drivers`, and `TestADeclineEndsThoughEachRunPutsAnotherValueInAStore` in `internal/gateway`.

## Cost

A rehearsal for each such check or add, in an attempt that has been corrected twice.

## The attempt to break it

A tester ran six cases against PostgreSQL, which held.

## Who found it

A developer found it, while fixing or attacking related code.
