# no-is-asked-again-after-the-check: a person who says no is asked again, if a repair follows the check of the decline

This bug is open for a function that has a second read, or reads a busy record.

## How it showed

A tester of recent fixes found it. A workflow read a customer, opened an order, asked "confirm order 1?", and raised on a no. The person was asked eight times, about nine orders, and the workflow was parked.
That happened if the customer had a version number, which rose with each order and each cancellation. It also happened if the function read a record that other workflows wrote 30 times a second.

## Cause

The check cancels the order so as to read the customer again, and opens another. Then either the read [shows that undo](decline-sees-its-own-undos.md), or the seal finds the record stale.
A repair gives the function the new order's id, so its question changes, and the next wait starts it all again.

## What was tried

A function's only read was repeated only under the rule of commit af53f2b0. That rule [was undone](decline-on-one-outside-read.md), and the tester's workflow with a version number again fails with its own error, after one question.

With a second read, the version number still has this effect. The busy record had it too, until the fix of [decline-joins-a-later-commit](decline-joins-a-later-commit.md) was undone. No fix for the former has been tried yet.
For the record, the gateway could take claims before a pass that undoes a call, so that the seal after it cannot be stale.

Meanwhile, leave the order's id out of the question.

## Tests

In `internal/gateway`, `TestAPersonWhoSaysNoIsNotAskedAgainThoughTheOneReadHasAVersion` fails under that rule and passes now.
`TestAPersonWhoSaysNoIsNotAskedAgainThoughOneOfTwoReadsHasAVersion` and `TestAPersonWhoSaysNoIsNotAskedAgainThoughARecordIsBusy` are expected to fail.
