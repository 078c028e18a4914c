# read-only-while-the-disk-is-short: a read-only second fails bookings for good

**Fixed.** Found at 0693ddee by a model that played situations from other projects' public bug reports.

**How it showed.** A provider turns `default_transaction_read_only` on while a disk is short. Eight spells of a second FAILED 155 to 241 of 599 submitted orders, with 25006. Their ids cannot run again. Nothing was half-done.

**Cause.** `causeOf` in `pgdriver/failure.go` blamed the workflow for every error that it did not know, and so for 25006. The lane meets that error in its own statements first, but a preparation begins with the user's write.

**Fix.** Only the errors in `pgdriver/datafaults.go` are refusals: see [what is a refusal](../what-is-a-refusal.md). A preparation that meets 25006 is busy, so it waits and uses up no try.

**Test.** `TestAPreparationWaitsWhileItsSessionIsReadOnly`. The slow story `slow/field/read_only_while_the_disk_is_short.py`.

**Cost.** A booking whose own statement makes its transaction read-only waits for `retry_timeout` before it fails.
