# joint-commit-frees-a-record: records in PostgreSQL get no read locks

**Fixed.** Found at 0693ddee by a model that checked a record of clients' requests against the promises.

**How it showed.** A workflow reads that an account is open, and adds an order. Another program locks the account, finds no order, and closes it. Both commit. For a booking, the gap lasts for the whole call.
It takes `runtime.records`, whose tables the guide lets other programs write. The order is late, or in another database. No fault.

**Cause.** `OthersMayWrite` in `internal/catalog/promise.go` and `exposedReads` in `jointreads.go` take such collections to have no other writer.

**Fix.** `exposedReads` asks `OthersMayWrite`, which exempts only `sole_writer`. See [locking what was read](../locking-what-was-read.md).

**Test.** `TestAJointCommitKeepsItsReadsLocked`, and the slow story `slow/record/joint_commit_frees_a_record.py`.

**Cost.** A lock holder for each batch with such a read, so that database needs `max_prepared_transactions`.
