# decline-joins-a-later-commit: a decline joined an opaque read to a record that was written later

## How it showed

**Open.** The fix below was made, and then undone. It made [a wrong commit](decline-commits-on-its-own-undo.md) reach functions with one opaque read, and that is worse than a wrong reason for giving up. The test is expected to fail.

A tester asked whether [decline-between-two-seals](decline-between-two-seals.md) had a twin for opaque reads, and the tests that were written for that showed this.
A run read a profile. Another program changed it, and a workflow then wrote an item. The run read the item and gave up, and its decline was accepted, though the two had never been true together.

## Cause

The gateway asked again only if a run had two answers that other programs can change. But the log validates a record as of the seal, and one such answer may be older than that.

## Fix

From protocol level 3, every answer from a record or a search has a part in the passes. So an opaque read or a refusal that came before such an answer is made again.

## Tests

`TestADeclineDoesNotJoinAnOpaqueReadToALaterCommit`, in `internal/gateway`.

## Cost

A run that declines after an opaque read and then a read of a record makes the opaque read twice. If it was a refused call, or a repair has changed the record, that takes one more repair.

If a call of the run lies on the read's resource, it is undone for that repeat. So two open bugs now also reach a function with one opaque read and a record:
[decline-commits-on-its-own-undo](decline-commits-on-its-own-undo.md) and [no-is-asked-again-after-the-check](no-is-asked-again-after-the-check.md).

## The attempt to break it

About 2,600 random workflows mixed opaque reads and refusals with a record that another workflow kept raising, half of them while gateways and leaders were killed. No accepted decline joined answers that were never true together. A workflow that reads, opens an order, reads a busy record and raises on a person's no now has its question put again until it is parked (no-is-asked-again-after-the-check), which it did not at commit 636fcb2f.
