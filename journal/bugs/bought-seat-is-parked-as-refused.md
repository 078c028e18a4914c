# bought-seat-is-parked-as-refused: an operator is told that a purchase which stands was not made

**Fixed.** Found by a model that tried to break the fixes of delivery.

A proxy sends a keyed purchase twice and passes on the copy's 429, whose `Retry-After` outlasts the hold. The venue refuses a new hold, since the seat is sold to this very order.
The purchase is parked with `in_doubt` false, so an operator would refund it or buy again. After a 503 it is parked in doubt.
ae0300e5 has it too.

**Cause.** `send` in `relay/send.go` asks `mayHaveBeenCopied` about an expired hold only if the tool decides. The catalog refuses a deciding tool that has a hold. A purchase is left out because it keeps its key, but with no new hold it is never resent.

**Fix.** Any keyed request that has left and then loses its hold is in doubt, be it a purchase, a deciding call or an undo. So is a purchase whose resend on a new hold is refused.

**Test.** `TestAPurchaseThatLeftAndThenLostItsHoldIsInDoubt`, and the script `connectors/bought_seat_is_parked_as_refused.py`.

**Cost.** If a new hold is granted, the purchase may not have used it. So others wait on its resources until that hold must have run out, as after a lost answer.

**The attempt to break it,** by a model that had not written it. A 429's Retry-After outlasted the hold, and the venue granted another in a 300 KB answer. The purchase was made on the new hold, and nothing was parked.
