# refused-undo-keeps-a-resent-refund: after a restore, a refund is neither sent nor listed once a newer undo is refused

**Fixed.** Found by a model that tried to break the fixes of the operator's tools.

An aborted workflow owes a dock's release and then a refund, on different services. After a restore both are resent. The depot refuses the release, which is parked again. The refund is not sent while that stays parked, and neither `sluice parked` nor `sluice why` shows it.
The protocol says that it waits only until the newer undo fails anew. 0.3.0 sends it, so this comes from the fix of [undo-order-lapses](undo-order-lapses.md).

**Cause.** `hasFailedSinceLoss` takes every parking of an undo with `InheritedSend` for the restore's own. Only a retry clears that, and a resend does not.

**Fix.** An undo that is refused after the restore leaves the order, so the older one goes.

**Test.** The script `operator/refused_undo_keeps_a_resent_refund.py`.

**Cost.** None measured. A newer undo that is parked again in doubt still keeps the older one waiting, unlisted, until an operator resolves it.
