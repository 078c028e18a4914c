# A needless repair after a failed read committed a payment for a cancelled order

## How it showed

A tester found it, with real processes and no fault. A workflow caught two failed reads, opened an order on top of the second, and paid for it. After a yes, or after a rival's call on the first read's resource, it was repaired although both reads still failed.
The repair cancelled the order, found it still listed, and committed the payment.

## Cause

The first fix of [failed-read-is-not-validated](failed-read-is-not-validated.md) repaired a run whose failed read was stale or forgotten, without asking the service. The next run makes every failed read again, and first undoes the calls on top of it.
That was a new way into [repair-commits-on-its-own-undo](repair-commits-on-its-own-undo.md).

## Fix

That fix was undone before any release. The tester's workflows commit in one run again, with their orders open.

## Tests

`TestARivalThatLeavesAReadFailingCostsNoOrder`, and for the repair after a yes, `TestAWorkflowThatCaughtAFailedReadCommitsAfterOneYes`.

## Cost

The first bug is open again.

## The attempt to break it

A tester ran the finder's two cases at 1a568505, after a yes and beside a rival. Each committed in one run, with its order open. No new case was tried.
