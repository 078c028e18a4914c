# absent-row-is-not-kept: a row that a booking found absent is not locked

**Fixed.** Found at 0693ddee by a model that tested bookings beside PostgreSQL from outside.

**How it showed.** A workflow finds no block on its customer, and books. Another program inserts one during the call, and misses the workflow's late write.

**Cause.** PostgreSQL has no lock for a row that does not exist, and the promise takes none in its place.

**Fix.** The promise locks the table in `SHARE` mode, and then looks for the row again. It does not if it has inserted the row, or the collection declares `own_keys`. A role that may not lock the table is refused before the call. See [locking what was read](../locking-what-was-read.md).

**Test.** `TestARowThatCannotBeLockedHasItsTableLocked`, and the slow story `slow/bookings/absent_row_is_not_kept.py`.

**Cost.** The table's writers wait for the call.
