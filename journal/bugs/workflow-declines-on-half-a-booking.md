# workflow-declines-on-half-a-booking: a workflow fails for good on half of a booking

**Fixed.** Found at 0693ddee by a model that checked a record of clients' requests against the promises.

**How it showed.** The audit fails with "ordered 500, but charged 0", which was never true.
It takes another program's lock on the stock row after the yes, and no `own_rows`. The run first makes a statement, or reads its own write.

**Cause.** Such a decline is rehearsed with its writes, so `maySeeHalf` skips the marker. `nameTables` in `internal/gateway/run/reach.go` gives a decline no table locks.

**Fix.** That of [workflow-sees-half-a-booking](workflow-sees-half-a-booking.md): a decline and its rehearsed writes heed the same markers.

**Test.** `TestNoIntentSeesWhatAHalfsCodeHasWritten`. The slow story `slow/record/workflow_declines_on_half_a_booking.py`.

**Cost.** The same.
