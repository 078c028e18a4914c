# reader-waits-for-an-ended-overwrite: a stale reader keeps writers out after the workflow ahead of it has ended

**Fixed,** from protocol level 5.

The simulator's check of the state after each entry found it, in seeds 50000000000117 and 50000000000159 ([mixed-seeds](../mixed-seeds.md)): a wait named an attempt that had ended.

**Cause.** A stale reader waits for the last overwrite that is queued before it, and claims the row meanwhile. An attempt's end woke its waiters only by way of dropping a claim, and a queued overwrite may have none.
So if that one aborted, the reader slept until its own budget ran out, with every younger writer of the row behind it. The overrun hid the lost wake-up from all checks of progress.

**Fix.** `claims.End` wakes all that wait for the attempt, whatever they wait for.

**Tests.** The script `reader_is_woken_by_an_overwrites_end`, and the invariant, which every script and seed checks. `level4_reader_waits_out_its_budget` plays it under the old rule.

**Cost.** One lookup in a map at each decision.
