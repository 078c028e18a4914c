# skipped-undo-outlasts-the-patience: a purchase was parked because its own hold still had the seat

It was a regression from d48cdb45. Before that, it showed only if the hold's undo failed.

## How it showed

A tester found it, with `late_undo = "skip"` and a venue that refuses a second hold. A hold of 300 s was first asked for at 0 s, and was made at 141 s, after an outage. At 300 s its undo was skipped as late, and the workflow's mail went out.
A new hold was refused until 430 s, and the purchase was then parked, 11 s before its own hold ended.

## Cause

The outbox asked again for at most two minutes after the hold's end, and counted the end of a workflow's own hold from its first request. That is the earliest end, and not the latest.

## Fix

While a hold has not been undone, a refusal of the next proves nothing until that long after its latest end (`mayHaveMetOwnHold` in `internal/txn/outbox/hold.go`). The pauses between the requests are as before.

## Test

`TestAPurchaseIsNotParkedBecauseOfItsOwnHoldThatWasMadeAfterAnOutage` in internal/txn.

## Cost

The latest end of a workflow's own hold is counted from the commit. So a purchase whose seat really is taken is parked later, by the time from the hold's first request to the commit.

## The attempt to break it

A tester attacked the fix. The finder's script passed in its one run. The hold ended at 440 s, and the purchase was made at 456 s, so the growing pauses left the seat free for 16 s. A purchase whose seat really was taken was still parked within about a lifetime of its hold's latest end with "skip" and "park", and as soon as before with "send". An operator's retry then sent it at once. The tester found no regression, and the fix is better than its bug.
