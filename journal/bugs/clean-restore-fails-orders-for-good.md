# clean-restore-fails-orders-for-good: orders fail for good while a restore drops their table's key

**Fixed.** Found at b9791818 by a model that tested the operator's tools from outside.

**How it showed.** While `pg_restore --clean` dropped the user's keys, submitted orders failed for good with `"stock" needs a primary key`.

**Cause.** As in [clean-restore-confirms-a-second-sale](clean-restore-confirms-a-second-sale.md), no restore was seen yet. The lane's misfit was then a final refusal.

**Fix.** The restore is now seen from its first statement, so the orders wait. And [only the data's own fault is a refusal](../what-is-a-refusal.md).

**Test.** `TestNothingCommitsOnceARestoreHasDroppedARule`, and the slow story `slow/operator/clean_restore_fails_orders_for_good.py`.

**Cost.** That of the other bug.
