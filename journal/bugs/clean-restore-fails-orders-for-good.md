# clean-restore-fails-orders-for-good: orders fail for good while a restore drops their table's key

**Open.** Found at b9791818 by a model that tested the operator's tools from outside.

**How it showed.** While `pg_restore --clean` drops the user's keys, submitted orders fail for good with `"stock" needs a primary key`.

**Cause.** As in [clean-restore-confirms-a-second-sale](clean-restore-confirms-a-second-sale.md), no restore is seen yet. The lane's misfit is then a final refusal.

**A fix to try.** A table that lacks its key is no answer about the workflow, which should wait or be parked.

**Test.** The slow story `slow/operator/clean_restore_fails_orders_for_good.py`.
