# decimal-credit-is-refused-within-its-column: a credit that fits its column is refused as out of bounds

**Open.** Found at b9791818 by a model that tested the core from outside.

**How it showed.** A `numeric(30,12)` balance holds 9,223,000. A credit of 500 with no `max` is refused as out of bounds, and the workflow commits on that no.

**Cause.** `mayAdd` in `txn/record/record.go` takes an overflow of the 64-bit units for a refusal.

**A fix to try.** Fail the call as unfit, and state the limit.

**Test.** The slow story `slow/record/decimal_credit_is_refused_within_its_column.py`.
