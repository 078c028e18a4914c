# read-record-is-not-locked: a promise does not lock a record that it has read

**Fixed.** Found at 0693ddee by a model that tested bookings beside PostgreSQL from outside.

**How it showed.** With `runtime.records` in PostgreSQL, a promise does not lock a record that it has read. Another program closes the customer, and misses the order. The guide lets it write there.

**Cause.** `catalog/promise.go` assumes that nobody does.

**Fix.** `OthersMayWrite` exempts only `sole_writer`, for reads and for searches. See [locking what was read](../locking-what-was-read.md).

**Test.** `TestAPromiseLocksADocumentThatItHasRead`, and the slow story `slow/bookings/read_record_is_not_locked.py`.

**Cost.** Such a read needs a prepared transaction, and a search shuts the collection's writers out during the call.
