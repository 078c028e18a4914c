# refund-waits: a refund waited behind a later call that kept failing

## How it showed

A workflow charged, and its next call got a 500 under its key every time. After the abort the refund came 35 s after that call if it was at another service. At the same
service there was no refund for as long as the key lasted, and nothing was parked.

## Cause

Undos go newest first, and the undo of a call with no answer waits for that answer. Within a service the order never lapsed.

## Fix

From protocol level 3, the undo of a call that has no answer is ordered strictly only with undos that share the first segment of a resource. The others stop waiting once
the call has failed for a third of `retry_timeout`. The call itself is still resent until it is answered, and is undone if it took effect.

Parking the call was the other choice. But one bad key and an outage give the same 500s when nothing else is sent, so every outage would then need an operator.

## Tests

The script `unanswered_call_holds_up_no_refund`, and `TestRefundWaits` in `internal/lab/repro`.

## Cost

If such a call does take effect in the end, it is undone after older calls on other resources, and not before them. Calls that are known to have taken effect are undone
in the same order as before. A failing call is logged again every 10 s by default, and not every 30 s.

## The attempt to break it

The refund still waited without limit when both calls had resources under one first segment, as two charges of different cards do. Every tool must now name its resources, so that is the usual case.
An unanswered call that overlaps no other call of its attempt now holds up no undo once it has stalled (`unanswered_call_holds_up_no_refund_of_its_tool`, from level 3). Undos of calls that overlap keep their strict order,
and so do those of an attempt that owes an undo already, which is [refund-waits-for-neighbour](refund-waits-for-neighbour.md).
An attempt of over 256 calls was left out too. The work is now bounded by the pairs that are compared (`TestARefundWaitsForNoUnansweredCallOfALongAttempt`). The first script was seen to fail with the fix taken out.

The fix for calls that overlap no other was only read. It is behind level 3, and the undo still follows its own call. Nothing was found.
