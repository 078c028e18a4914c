# restore-frees-a-promised-document: after a restore, a dock that is a document is booked twice

**Fixed.** Found by a model that tested the fixes of bookings from outside.

The story of [restore-frees-a-promised-row](restore-frees-a-promised-row.md), with a `sole_writer` collection of `runtime.records`, still ends with two bookings. That entry foresees it, but the manual makes no exception.

**Promise.** A restored promise's rows "stay reserved until you have resolved them" ([services](../../docs/services.md#a-database-and-a-call-that-may-refuse)).

**Cause,** by reading. `reservations.make` in pgdriver's `pins.go` relies on the triggers for rows, which `createDocuments` does not make. 0.3.0 has it too.

**Fix.** A promise enters its documents in the guard like its rows, and [a lane asks about those](restore-shows-a-promised-rows-old-value.md) after a restore. That needs no trigger, so it also covers tables that exist already.

**Test.** `admitted/restore-frees-a-promised-document.py`.

**Cost.** One entry in the guard for each promised document.
