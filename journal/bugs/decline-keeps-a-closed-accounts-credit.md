# decline-keeps-a-closed-accounts-credit: a decline rests on an add to a row that is gone

**Fixed.** Found by a model that tested declines from outside.

**How it showed.** A deposit credited an account, and then read its owner. In between, another workflow deleted both rows. The caller got the function's error for "an account with no owner". In a serial order the deposit finds both, or its credit fails with "there is no record".

**Promise.** D20: all of a declining run's answers were true at one moment. ae0300e5 keeps it here: it aborts the attempt with 23502.

**Cause.** An add with no bound tells its run that the row exists, if the add could not insert it. `conditions` in `gateway/run/decline.go` makes no read of that. The rehearsal used to cover it, but `maySeeAWrite` now skips that when the later answers are of other records.

**Fix.** A decline checks that the number still has its sign, which a missing row's 0 has not. If it was 0, the row is read exactly. An exact read of every such row would have made each decline on a popular account stale, and a new kind of step would have needed a protocol level.

**Test.** The script of this name, which CI plays.

**Cost.** One more step in a decline for each row that it has added to.

**The attempt to break it,** by a model that had not written it. Ran its story with a negative balance, and with a positive one in a column whose default is positive. Both ended with no such account.
