# decline-on-a-record-that-changed-back: a decline can join an opaque read to a record that had another value at that time

## How it showed

A tester asked whether [decline-between-two-seals](decline-between-two-seals.md) had a twin for opaque reads, and a test then showed this. A run reads an item as 1, and a workflow sets it to 2.
Another program sets a profile to 1, the run reads that, and the program moves the profile on. A workflow sets the item back to 1. The run's decline is accepted, though the profile was 1 only while the item was 2.

## Cause

The moment of the decline is that of the opaque read, or lies between its two passes. The log validates the record by its value at the seal, which is later.

## Fix

From protocol level 3 the log validates the records first, and the gateway then repeats the read, also if it came last. The moment of the decline is then the log's, when the record is known to have had its value.

A refusal that came last is still spared, or the commonest decline, a read of stock and then a refused charge, would try each card twice. That case, and three others, [remain](decline-on-one-outside-read.md).

## Tests

`TestADeclineDoesNotJoinAnOpaqueReadToARecordThatChangedAndChangedBack`, in `internal/gateway`.

## Cost

A run that reads a record, makes an opaque read and declines makes that read twice. If the read shows a clock that has moved on, it takes one repair.

## The attempt to break it

A record was changed and changed back around an opaque read, on real processes. The old code reported the impossible pair, and the new code repaired the run and reported a true one.
