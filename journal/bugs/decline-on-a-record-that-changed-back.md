# decline-on-a-record-that-changed-back: a decline can join an opaque read to a record that had another value at that time

This bug is open.

## How it showed

A tester asked whether [decline-between-two-seals](decline-between-two-seals.md) had a twin for opaque reads, and a test then showed this. A run reads an item as 1, and a workflow sets it to 2.
Another program sets a profile to 1, the run reads that, and the program moves the profile on. A workflow sets the item back to 1. The run's decline is accepted, though the profile was 1 only while the item was 2.

## Cause

The moment of the decline is that of the opaque read, or lies between its two passes. The log validates the record by its value at the seal, which is later.

## What was tried

[decline-joins-a-later-commit](decline-joins-a-later-commit.md) had the record take part in the passes until its fix was undone, which did not notice a value that comes back.
Two more designs were weighed, and neither was built:

- The log could refuse such a seal if the record has been written at all since it was read. But a repair's claim on a bounded add lets other writers pass, so a decline on a busy record might never be accepted.
- The gateway could confirm the records with the log, and only then repeat every opaque read and refusal. That is sound, but no answer could be spared any more.
  The commonest decline, a read of stock and then a refused charge, would take a repair, and one whose refusal has a request id would never be accepted.

What is left to try is a mix: spare the last answer if the log shows that no record of the run has been written since it was read, and otherwise confirm and repeat.

## Tests

`TestADeclineDoesNotJoinAnOpaqueReadToARecordThatChangedAndChangedBack`, in `internal/gateway`, is expected to fail.
