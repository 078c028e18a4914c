# order-breaks-a-restore: one order makes a restore into an empty database fail

**Open.** Found at b9791818 by a model that tested the operator's tools from outside.

**How it showed.** An order arrives between `createdb` and `pg_restore --single-transaction`. The restore fails with `function "sluice_unexpected" already exists`, and loads nothing.

**Cause.** `prepare` in `pgdriver/pgdriver.go` makes Sluice's tables whenever they are missing, though an empty database may await a dump.

**A fix to try.** With a floor, make them only once the dump is known to have left them out, or in a replay.

**Test.** The slow story `slow/operator/order_breaks_a_restore.py`.
