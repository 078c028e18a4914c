# drained-writer-misses-the-booking: a writer that drains does not see what it has waited for

**Fixed.** Found by a model that tested the core from outside.

**How it showed.** During a deciding call, a SERIALIZABLE transaction drained the promises and closed an account that had no order. The account ended closed, with a booked order.

**Cause.** Above READ COMMITTED, the `SELECT` of `drain_promises()` takes the snapshot before the wait. After it the guard has no entry to refuse the writer for.

**Fix.** At those levels, a drain ends with a serialization failure if it has waited for a promise, or if its snapshot shows one.

**Test.** `TestWhatAPromiseHasReadIsKept`, and the script of this name.

**Cost.** Under steady load such a writer may fail on every try. The error's hint names READ COMMITTED, where it does not.

**The attempt to break it,** by a model that had not written it. Two drainers at once were tried. Found second-drain-misses-the-booking and serializable-drain-never-ends.

**Another attempt to break it,** by a model that had not written it. Raced 168 bookings against a drain at all three isolation levels, by an unprivileged role and with migrations. No account was closed beside an order.
