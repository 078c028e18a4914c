# another-column-clears-a-list: after a snapshot's list, a read of one column lets a stale value into another

**Open.** It is what remains of [snapshot-guard-has-gaps](snapshot-guard-has-gaps.md).

A snapshot lists all balances, and a rival changes Bob's. The caller reads Bob's currency by SQL, and sets his balance from the list. That commits.

**Cause.** Any read on one row's resource stands in for a list that had the row. Otherwise no worker could take a job from a list that keeps changing.

**What is left to try.** The rule needs the columns that a statement assigns, and those that a read shows. PostgreSQL records both only for a stored view or function, so Sluice would have to make a temporary one, which a role or a standby may not allow. That was not built.

**Test.** `TestAReadOfAnotherColumnDoesNotStandInForAList` is expected to fail.
