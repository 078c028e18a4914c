# locked-row-skips-the-standby: a commit that has waited for another program's row lock is confirmed before the listed standby has it

**Open.** Found at 0693ddee by a model that tested the lane under load.

**How it showed.** A commit that has waited for another program's row lock is confirmed before the listed standby has it. A failover then loses it. The ledger has the charge, and the inventory lacks the stock. Sluice then stops the inventory. The workflow must fold, with no time default or audit trigger. With 30 ms of lag and a busy row, 2 of 6 plain failovers stopped the lane.

**Cause.** The fold commits on a waiter's session (`pgdriver/waiter.go`). `lane.go` and `joint.go` wait on the lane's own session. Its cached `logEnd` is that of the batch before (`logend.go`).

**A fix to try.** Have each commit return its log end, and wait for that. Drop the cache.

**Test.** The slow story `slow/lane/locked_row_skips_the_standby.py`.
