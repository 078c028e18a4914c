# resend-sends-what-a-stage-gave-up: `resend` booked what a stage had refunded

**Fixed.** Found by a model that tested the operator's tools from outside.

**How it showed.** A booking was owed at the backup, and was then refused. Sluice gave it up, and a stage refunded. After the restore no log named a resolution, so the operator ran `resend`, which booked the load and mailed the customer.

**Cause.** `resend` rests on the word that no operator gave anything up. Since stages, Sluice also gives up by itself.

**Fix.** An irreversible call for which a stage waits is never resent. See [after a lost history](../after-a-lost-history.md).

**Test.** `TestAResendLeavesACallThatAStageHears`.

**Cost.** An operator must ask about each such call after a restore.

**The attempt to break it,** by a model that had not written it. It holds with a home, and with a backup of 0.3.0. With both it still books: old-home-resends-what-a-stage-gave-up.
