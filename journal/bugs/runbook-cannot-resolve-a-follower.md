# runbook-cannot-resolve-a-follower: an effect could not be resolved before its turn, and `resend` then repeated it

**Fixed.** Found by a model that tested the operator's tools from outside.

**How it showed.** A payout waited behind a booking at the backup, and was retried in the lost time. The runbook says to resolve it again, but `resolve` answered "not parked". `resend` then paid again.

**Cause.** Only an effect whose turn has come is parked, and `resend` frees the others too.

**Fix.** A `resolve` that names an unlisted effect from before the loss keeps it from every `resend`, in whichever home it is, and says so. It is parked at its turn. See [after a lost history](../after-a-lost-history.md).

**Test.** `TestAResendLeavesAFollowerThatAnOperatorHasNamed`.

**Cost.** The operator resolves such an effect twice.

**The attempt to break it,** by a model that had not written it. It holds with a home, and with a backup of 0.3.0 after upgrade finish. A recovery before that step still pays twice: unfinished-upgrade-resends-a-named-follower.
