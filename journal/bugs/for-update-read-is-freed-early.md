# for-update-read-is-freed-early: a row that a booking read and locked was free before its late writes

**Fixed.** Found at 0693ddee by a model that tested bookings beside PostgreSQL from outside.

**How it showed.** A promise read a row that its own statement also locked `FOR UPDATE`. Another program changed that row, and missed the late writes.

**Cause.** Only the early writes held the row, and they committed first.

**Fix.** That of [read-row-is-free-before-late-writes](read-row-is-free-before-late-writes.md).

**Test.** The slow story `slow/bookings/for_update_read_is_freed_early.py`.
