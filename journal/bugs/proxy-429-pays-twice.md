# proxy-429-pays-twice: a deciding payment is made again under a new key

**Fixed.**

## Who found it, and how it showed

A model that read the journal. A proxy sends a payment twice and passes on the copy's failure. A 429 no longer counted towards `retry_for`, but any other of the `retry_statuses` did. The test found two more ways: the call's hold expires, or its tool is dropped.

## Cause

The relay reported "no effect" with no verdict, so the workflow aborted and was tried again.

## Fix

A delivery with a key that has left, and stops without a verdict, is in doubt.

## Tests

`TestADecidingCallThatLeftAndWasOnlyTurnedAwayIsInDoubt`. The test that asserted the old result now covers a call that never left.

## What it cost

A call that really was turned away for all that time needs an operator, where its workflow used to abort.

**The attempt to break it,** by a model that had not written it. A copy's 429 was followed by an ingress's 400, by a hold's end, and by the worker's death. The first two are refusal-after-a-429-hides-a-payment and bought-seat-is-parked-as-refused, and the third was rightly refunded.
