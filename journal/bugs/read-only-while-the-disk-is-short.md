# read-only-while-the-disk-is-short: a read-only second fails bookings for good

**Open.** Found at 0693ddee by a model that played situations from other projects' public bug reports.

**How it showed.** A provider turns `default_transaction_read_only` on while a disk is short. Eight spells of a second FAILED 155 to 241 of 599 submitted orders, with 25006. Their ids cannot run again. Nothing was half-done.

**Cause.** `causeOf` in internal/gateway/driver/pgdriver/failure.go blames 25006 on the workflow. The lane meets that error in its own statements, and waits. In `try` in internal/gateway/driver/pgdriver/promiseprepare.go, the user's write comes first.

**Test.** The slow story `slow/field/read_only_while_the_disk_is_short.py`.
