# restore-frees-a-promised-row: after a restore, a dock whose booking stands is booked again

**Fixed.** Found by a model that tested the operator's tools from outside.

A workflow finds a dock free, takes it with a `put` under `sole_writer`, and books a carrier that decides. A backup is taken while that call is out. The restored cluster parks the workflow. While it is still parked, a second workflow finds the dock free, takes it, and books it too.
This is what remains of [restore-releases-booked-stock](restore-releases-booked-stock.md), whose fix keeps only what the database itself enforces: held units and pins.

**Promise.** D14l and B14. The guide to services says of a restore's parked promises: "Their rows stay reserved until you have resolved them".

**Cause.** A row that is put is reserved only by the log's lock. `Table.Discard` in `txn/intents/intents.go` ends the intent, and `Recover` aborts its attempt, so the lock goes. The pin that is left keeps the row only from being deleted. By reading, the same holds for an add with a `max`, and for promises that began after the backup.

**Fix.** A promise also enters each row that it has to itself in the guard. A lane's write to such a row is busy. Other sessions pass, so the operator can make the booking's write.

**Test.** `TestAPromiseThatTheLogHasLost`, and `admitted/restore-frees-a-promised-row.py`.

**Cost.** One more entry for each such row, and a second look into the guard for every write. A collection of documents has no triggers for rows, so [its rows were still freed](restore-frees-a-promised-document.md).

**The attempt to break it,** by a model that had not written it. A document was still booked twice (restore-frees-a-promised-document). A workflow that only read the promised row booked on its old value (restore-shows-a-promised-rows-old-value).
