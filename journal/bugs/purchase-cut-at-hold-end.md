# purchase-cut-at-hold-end: the relay hung up on a purchase that left just before its hold's end

## How it showed

A tester of the core found it, with no fault. One workflow bought 14 seats with holds of 24 s, at a venue that gives one hold for a seat and answers a purchase in 2 s, within its `timeout` of 3 s.
The purchase that was under way at 23 s was made, and yet parked in doubt, so three seats were never bought. After a mail outage of 22.5 s, 7 of 24 workflows were parked in the same way.
At a venue that looks at the hold only after those 2 s, such purchases were refused, and the venue remembered that under their keys.

## Cause

A purchase could leave until the last millisecond of its hold, and its deadline was then cut to the hold's end, so that a paused relay sends nothing late. The relay thus turned a healthy request into an unanswered one.
The venue refused the next hold, because the seat was sold, and no resend may leave without a hold.

## Fix

A purchase leaves only if its whole `timeout` fits in its hold (`needsNewHold` in `internal/gateway/relay/hold.go`). Otherwise the relay reports the hold as expired, and the outbox makes it again, as it does within `clock_error` of the end.
The margin is at most a sixth of the lifetime, so that a long `timeout` cannot make every hold useless. The job carries that lifetime, since an operator may have changed the tool's.

Three kinds of request still use the hold to its end: a resend, which may settle an unanswered copy; a purchase that a lookup can settle; and one that committed at level 2, whose hold cannot be made again.

Waiting for the answer past the hold's end was considered. It needs a second deadline in every driver, and does not help at a venue that looks at the hold late.

## Tests

`TestAPurchaseGetsANewHoldUnlessItsWholeTimeOutFits` in the relay, and `TestAPurchaseThatComesTooLateForItsTimeOutGetsANewHold` in `internal/txn`. The finder's three cases now finish with nothing parked.

## Cost

One new field of a job, at level 3. For a purchase, a hold is shorter by that margin. One whose turn comes in the margin needs an undo and a new hold, though it might have been answered in time.
It then runs the risks of any hold that expires: another program can take the seat in between, it waits if the hold's service is down, and with `late_undo = "park"` the undo is parked.
[A backlog that outlasts its holds](purchase-takes-its-renewals-turn.md) begins that much earlier.

A request can still be cut short if it takes over a sixth of the lifetime, which needs a longer `timeout` than the documents advise, or if it is the resend of one that was not answered.

## The attempt to break it

Only its author has tried, with the simulator's seeds that have expiring holds.
