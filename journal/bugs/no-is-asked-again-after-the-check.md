# no-is-asked-again-after-the-check: a person who says no is asked again, if a repair follows the check of the decline

## How it showed

A tester of recent fixes found it. A workflow read a customer, opened an order, asked "confirm order 1?", and raised on a no. The person was asked eight times, about nine orders, and the workflow was parked.
That happened if the customer had a version number, which rose with each order and each cancellation. It also happened if the function read a record that other workflows wrote 30 times a second.

## Cause

The check cancels the order so as to read the customer again, and opens another. Then either the read [shows that undo](decline-sees-its-own-undos.md), or the seal finds the record stale.
A repair gives the function the new order's id, so its question changes, and the next wait starts it all again.

## Fix

The record is validated before any undo, and [not again](decline-commits-on-its-own-undo.md), so it causes no repair after one.

A version number still does. But an attempt that has waited, and whose check has undone a call, may not pause again (`checkPause` in `gateway/disturbance.go`).
The person is asked once, and the workflow fails with an error that quotes its reason. That it is not the function's own error belongs to [decline-sees-its-own-undos](decline-sees-its-own-undos.md).

## Tests

`TestAPersonWhoSaysNoIsNotAskedAgainThoughOneOfTwoReadsHasAVersion` and `TestAPersonWhoSaysNoIsNotAskedAgainThoughARecordIsBusy`, in `internal/gateway`.

## Cost

If another program changes that read just after the answer, a workflow that would now go on to another question fails too.

## The attempt to break it

With a version number, a busy record, or both and a request id, the person was asked once and no order was left standing, where the old code asked eight times. With a version number the workflow ends with Sluice's error, as documented.
