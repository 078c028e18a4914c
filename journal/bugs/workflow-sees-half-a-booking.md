# workflow-sees-half-a-booking: a workflow commits on half of a booking

**Fixed.** Found at 0693ddee by a model that checked a record of clients' requests against the promises.

**How it showed.** Triggers keep a total in each database. An audit commits on "ordered 500, charged 0". Its mail leaves while the booking is open, and it gets the earlier epoch. `--one` shows the wrong order in one database.
It takes `own_rows`, a late write, and another program's lock on the stock row after the yes. No fault. Under load it showed once in 686 commits with no other program.

**Cause.** Early writes commit before the apply. `maySeeHalf` in `promiseapply.go` skips the marker if the reader also writes in that database. It trusts the log's locks, which miss a trigger's rows.

**Fix.** Rule 1 of [the rules for ending promises](../ending-promises.md). A marker lists the tables of early writes that have run code. Every intent that gets an answer from such a table, and all SQL, looks for it last, in its own transaction. A preparation waits for the markers that it has seen.

**Test.** `TestNoIntentSeesWhatAHalfsCodeHasWritten`. The slow story `slow/record/workflow_sees_half_a_booking.py`.

**Cost.** While a late write is blocked, SQL and the users of those tables wait. A batch has two more statements, in a round trip that it made anyway.
