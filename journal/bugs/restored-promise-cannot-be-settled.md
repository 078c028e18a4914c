# restored-promise-cannot-be-settled: the operator cannot make a restored promise's write, and its pallet is booked again

**Fixed.** Found by a model that tested the operator's tools from outside.

The last pallet is held by a promise whose booking stands, and the cluster is restored. The guide says "first make the writes of each booking that stands". `UPDATE stock SET qty = qty - 1` fails on `zz_sluice_held`, and other programs "must not write `held`".
It still fails 15 s after `sluice resolve ... done`. The next order then releases the pallet, takes it and books it. Two bookings stand for one pallet, and nothing is parked.
This is in the fix of [restore-releases-booked-stock](restore-releases-booked-stock.md).

**Promise.** N224, D14l and B14.

**Cause.** `Pool.sweepOrphans` in `relay/promise.go` runs only when the lane has an intent, so a resolution releases nothing until a rival asks. Even a prompt release would leave a gap before the operator's write, in which a waiting order takes the units.

**Fix.** `sluice_guard.release_promise` ends a promise's reservations in the operator's own transaction, so no order can come between that and the write. The parked effect's reason gives the call.
`done` could not take the units itself, since a promise that has only checked holds units too.

**Test.** `TestAPromiseThatTheLogHasLost`. The script `admitted/restored-promise-cannot-be-settled.py` now follows the reason's advice. Its plain `UPDATE` is still refused.

**Cost.** None. A promise that was made at level 4 has no entry in the guard, so the function does not know it.

**The attempt to break it,** by a model that had not written it. Released a promise with three takes from two rows and an insert as its reason says: the writes were made, a second release was refused, and a later promise's units stayed held.
