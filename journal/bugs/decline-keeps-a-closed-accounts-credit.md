# decline-keeps-a-closed-accounts-credit: a decline rests on an add to a row that is gone

**Open.** Found by a model that tested declines from outside.

**How it showed.** A deposit credited an account, and then read its owner. In between, another workflow deleted both rows. The caller got the function's error for "an account with no owner". In a serial order the deposit finds both, or its credit fails with "there is no record".

**Promise.** D20: all of a declining run's answers were true at one moment. ae0300e5 keeps it here: it aborts the attempt with 23502.

**Cause.** An add with no bound tells its run that the row exists, if the add could not insert it. `conditions` in `gateway/run/decline.go` makes no read of that. The rehearsal used to cover it, but `maySeeAWrite` now skips that when the later answers are of other records.

**Proposed rule.** A decline validates that a row exists if an add was accepted only because it did.

**Script.** `databases/decline_keeps_a_closed_accounts_credit.py`.
