# abort-drops-an-unread-refusal: one `sluice abort` parks a stage for its refused booking, and ends it too

**Fixed.** Found by a model that tested the fixes from outside.

A workflow charges and books. The booking is refused and given up, and its stage hangs before it reads of that. An operator runs `sluice abort` once. The stage fails, the charge stands with no booking, and nothing is parked. Neither `abort`, `submissions show` nor `why` mentions the refusal.

**Promise.** D45f (told to code or parked) and D10.

**Cause.** `Operator.Abort` in `tools/admin/operator.go` sends an `Abort`, which [parks the stage](cancel-drops-an-unread-refusal.md) and says nothing of it. It then sends a cancellation, which `Machine.cancel` takes for the operator's second. 0.3.0 was not tried.

**Fix.** The command's own cancellation says that nobody has read the reason, as a retry in bulk does. It then fails with the refusal.

**Test.** The script of this name, which CI plays.

**Cost.** None.

**The attempt to break it,** by a model that had not written it. Ran sluice abort twice in a row. The first told the refusal, and the stage stayed parked after both.
