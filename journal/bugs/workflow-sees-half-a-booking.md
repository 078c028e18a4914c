# workflow-sees-half-a-booking: a workflow commits on half of a booking

**Open.** Found at 0693ddee by a model that checked a record of clients' requests against the promises.

**How it showed.** Triggers keep a total in each database. An audit commits on "ordered 500, charged 0". Its mail leaves while the booking is open, and it gets the earlier epoch. `--one` shows the wrong order in one database.
It takes `own_rows`, a late write, and another program's lock on the stock row after the yes. No fault. Under load it showed once in 686 commits with no other program.

**Cause.** Early writes commit before the apply. `maySeeHalf` in `promiseapply.go` skips the marker if the reader also writes in that database. It trusts the log's locks, which miss a trigger's rows.

**A fix to try.** Check the marker for every intent that reads there.

**Test.** The slow story `slow/record/workflow_sees_half_a_booking.py`.
