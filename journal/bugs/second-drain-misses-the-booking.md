# second-drain-misses-the-booking: a drain behind another does not see what that has waited for

**Fixed.** Found by a model that tested the core from outside, and fixed by the same model. Nobody has tried to break the fix.

**How it showed.** Two programs drained at REPEATABLE READ, just before a promise's first pass committed. The first was refused. The second found no order, and closed an account that had a booked one.

**Cause.** The whole promise passed while the second waited for the lock. So neither its snapshot nor its own wait showed one, which is all that [the earlier fix](drained-writer-misses-the-booking.md) looked at.

**Fix.** A wait for the lock counts as having met a promise.

**Test.** `TestWhatAPromiseHasReadIsKept`, and the script of this name.

**Cost.** Above READ COMMITTED, a drain that waits for another gets 40001 even if there was no promise.
