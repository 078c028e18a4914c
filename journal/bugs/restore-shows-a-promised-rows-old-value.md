# restore-shows-a-promised-rows-old-value: after a restore, a workflow books on a value that a parked promise has replaced

**Open.** Found by a model that tested the fixes of bookings from outside.

A workflow closes a dock with a `put`, and books its repair. A backup is taken during the call, and the restored cluster parks it. A second workflow then reads that the dock is open, puts an order and books a shipment.

**Promise.** A restored promise's rows "stay reserved until you have resolved them", and other workflows wait "if they read a promised row's exact value" ([services](../../docs/services.md#a-database-and-a-call-that-may-refuse)).

**Cause,** by reading. The fix of [restore-frees-a-promised-row](restore-frees-a-promised-row.md), `keeps_row` in pgdriver's `guard.sql`, is asked only by triggers, so it stops no reader. 0.3.0 has it too.

**Proposed rule.** While a database has promises that the log has lost, a lane also asks the guard about each row that an intent has read.

**Test.** The script `admitted/restore-shows-a-promised-rows-old-value.py`.
