# decline-joins-a-later-commit: a decline joined an opaque read to a record that was written later

## How it showed

A tester asked whether [decline-between-two-seals](decline-between-two-seals.md) had a twin for opaque reads, and the tests that were written for that showed this.
A run read a profile. Another program changed it, and a workflow then wrote an item. The run read the item and gave up, and its decline was accepted, though the two had never been true together.

## Cause

The gateway asked again only if a run had two answers that other programs can change. But the log validates a record as of the seal, and one such answer may be older than that.

## Fix

From protocol level 3, an opaque read or a refusal that came before an answer from a record or a search is made again, after the log has validated those.
A first fix did so by undoing calls and making them again, and was undone because of [a wrong commit](decline-commits-on-its-own-undo.md). This one undoes nothing for that purpose.
Three narrower cases [remain](decline-on-one-outside-read.md).

## Tests

`TestADeclineDoesNotJoinAnOpaqueReadToALaterCommit` and `TestEveryAcceptedDeclineSawOneMomentIfEachNumberChangesOnce`, in `internal/gateway`.

## Cost

Such a decline makes the read or the refused call twice, and takes one more entry in the log. If the read shows a clock that has moved on, it takes one repair.

## The attempt to break it

Three orders of an opaque read, another program's change and a later record each gave the impossible pair before the fix, and a true one after it. The new repeat has a cost: a lone read that shows the second causes a repair, which can replace the function's error by a duplicate's refusal.
