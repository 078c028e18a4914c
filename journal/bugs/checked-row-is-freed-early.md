# checked-row-is-freed-early: a row that a booking only checks is freed early

**Fixed.** Found at 0693ddee by a model that checked a record of clients' requests against the promises.

**How it showed.** A booking checks a depot's slots, and adds an order in the ledger. Another program zeroes the slots, sees no order, and commits. It showed 6 times of 6.
It takes a `check` on a `held` column, and a late write in a database 30 ms away. No fault.

**Cause.** The check is kept only by held units. They end with the first database's commit. `exposedReads` in `jointreads.go` gives an apply no lock holder.

**Fix.** A check with no add is early if the promise writes in another database. The same mistake would have freed it when the late writes go first, so it is early then too. See [locking what was read](../locking-what-was-read.md).

**Test.** `TestChoose`, and the slow story `slow/record/checked_row_is_freed_early.py`.

**Cost.** Takes from that row wait for the call.
