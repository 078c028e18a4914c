# clean-restore-confirms-a-second-sale: a seat is sold twice while a restore drops its index

**Open.** Found at b9791818 by a model that tested the operator's tools from outside.

**How it showed.** `pg_restore --clean` first drops the user's keys and indexes, and only then the tables. While one `DROP` waits for a report, an order for a sold seat commits, and its mail leaves. The replay can never store it.

**Cause.** `restoredSQL` in `pgdriver/restore.go` sees no restore until Sluice's own tables are dropped, since `relhasindex` stays set after their keys have gone.

**A fix to try.** Give Sluice's tables a foreign key, which a dump drops first and makes last, and have the proof ask for it. A user's foreign key may still go earlier.

**Test.** The slow story `slow/operator/clean_restore_confirms_a_second_sale.py`.
