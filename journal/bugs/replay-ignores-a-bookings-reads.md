# replay-ignores-a-bookings-reads: a replay adds an order to a closed account

**Fixed.** Found at 0693ddee by a model that tested the operator's tools from outside.

**How it showed.** A lost booking has read that its account is open. The shop closes that account on the restored database. The replay adds the order, and reports success. The manual says that it stops, as an ordinary commit's replay does.

**Cause.** `commit` in `promiseapply.go` skips a replay's early steps if they only read.

**Fix.** Rule 2 of [the rules for ending promises](../ending-promises.md). The lane makes the early steps that have no receipt, and those include the reads.

**Test.** "also in a replay" in `TestAPromiseWhoseWritesAreGoneIsAnOrdinaryIntent`. The slow story `slow/operator/replay_ignores_a_bookings_reads.py`.

**Cost.** None.
