# restore-shows-a-promised-rows-old-value: after a restore, a workflow books on a value that a parked promise has replaced

**Fixed.** Found by a model that tested the fixes of bookings from outside.

A workflow closes a dock with a `put`, and books its repair. A backup is taken during the call, and the restored cluster parks it. A second workflow then reads that the dock is open, puts an order and books a shipment.

**Promise.** A restored promise's rows "stay reserved until you have resolved them", and other workflows wait "if they read a promised row's exact value" ([services](../../docs/services.md#a-database-and-a-call-that-may-refuse)).

**Cause,** by reading. The fix of [restore-frees-a-promised-row](restore-frees-a-promised-row.md), `keeps_row` in pgdriver's `guard.sql`, is asked only by triggers, so it stops no reader. 0.3.0 has it too.

**Fix.** The relay tells the driver which promises a restore has cut off. Until those are settled, the lane asks the guard and the pins about each row that an intent uses (`promiselost.go`). The intent is busy if such a promise has the row to itself, or shares a row whose whole value the intent needs.
A SQL read or a search names no row, and the first fix let those pass. Now the lane finds the tables that such a read locks. It is busy if a lost promise has a pin in one of those, or if one is declared `sole_writer` or `own_keys` and the guard has any lost promise.
To keep the log's locks would not do, since the log knows nothing of promises that began after the backup.

**Test.** `TestALostPromisesRowsCannotBeRead`, and `admitted/restore-shows-a-promised-rows-old-value.py`.

**Cost.** Until then, intents on collections that make promises are applied a statement at a time. A SQL read or a search is made once more, and may wait for a promise that has none of its rows. A snapshot passes no lane, and sees the old value, as it does beside any open promise.
