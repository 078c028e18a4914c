# A decline was never validated if its read lay under its own call

## How it showed

After the fix of [decline-never-ends](decline-never-ends.md), the outside check ran a workflow that read a resource, changed it reversibly with a fresh request id, made a debit, and gave up.
With no fault and no rival it made some sixty calls and undos, and was parked when it should have failed.

## Cause

To repeat the read, the gateway undoes the later calls and makes them again. The service gave the new call another id, which counted as a changed answer. So the function ran again, and its new calls needed another pass.

## Fix

When the gateway makes a declining run's calls again, only each yes or no must be the same. The first answers were true when the pass began, since their calls then had their resources, and the reads are checked on both sides of that moment.
If anything else needs a repair, the function is told of these answers too.

Once an earlier call has got another id, a later yes may also become a no, since the repeated call names an id that is gone. An entry on an account may not.

That has since been replaced by a check that [makes no call again](decline-commits-on-its-own-undo.md).

## Tests

`TestADeclineEndsThoughItsReadLiesUnderACallWithAFreshRequestID` and `TestADeclineEndsThoughALaterCallIsRefusedOnceAnEarlierIDIsGone` in `internal/gateway`, and the trial `shapes` of the outside check.

## Cost

None.

## The attempt to break it

A workflow was run that reads, opens an order, adds a line under its id, and gives up after a refused charge. The order book refused the repeated line, so the decline ended as `OVERLOADED`. That is mended above.
The same test changes the read between two passes, and the function is then run again on the new value.

A workflow that reads a customer, opens an order on the same resource, charges and raises ends with its own error after one run, though each order has a new id. If the service refuses an order number that it has seen before, the gateway's repeat of the call is refused, and the workflow reports that refusal, commits on it, or ends with OVERLOADED after 25 orders (decline-commits-on-its-own-undo).

## Who found it

The outside checker found it.
