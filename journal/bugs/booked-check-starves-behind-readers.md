# booked-check-starves-behind-readers: a booked workflow is not applied while other bookings keep reading its row

**Fixed.** Found by a model that tested the databases from outside.

Stock has a trigger that sets `updated_at`. A workflow checked a minimum and booked. Five other bookings a second, which only `get` that row, began during its call.
Its carrier said yes, but its order and its mail waited for as long as those went on, which was 100 s and 495 bookings in one run. Nothing was parked.

**Promise.** No workflow starves, and a workflow with a deciding call makes its writes after that call's yes.

**Cause.** `modeOf` in `txn/intents/phases.go` lets a promise read a row that another has only checked. But the check's second pass lowers `held`, the trigger then changes `updated_at`, and `keep_row` in pgdriver's `guard.sql` refuses that while any reader is open.
A busy second pass keeps no new promise waiting. 0.3.0 has no guard, and applies it.

**Fix.** The guard passes every update that changes the held column, which only Sluice writes.

**It came back** when reads became [locks of a prepared transaction](../prepared-promises.md), with or without a trigger, and this script found it before a release. The log now has a promise that locks a row or its table take turns with one that holds units there (`lockedRow`, `reachedByHolds`).

**Test.** `record/booked_check_starves_behind_readers.py`.

**Cost.** A promise that has read `updated_at` does not keep it from a hold. A program that writes `held`, against the manual, passes the guard.

**The attempt to break it,** by a model that had not written it. With a stock trigger that touches the product which the others read, the booked check still waited after 40 s (holds-trigger-starves-behind-readers).
