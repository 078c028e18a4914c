# refused-undo-keeps-a-resent-refund: after a restore, a refund is neither sent nor listed once a newer undo is refused

**Fixed.** Found by a model that tried to break the fixes of the operator's tools.

An aborted workflow owes a dock's release and then a refund, on different services. After a restore both are resent. The depot refuses the release, which is parked again. The refund is not sent while that stays parked, and neither `sluice parked` nor `sluice why` shows it.
The protocol says that it waits only until the newer undo fails anew. 0.3.0 sends it, so this comes from the fix of [undo-order-lapses](undo-order-lapses.md).

**Cause.** `hasFailedSinceLoss` takes every parking of an undo with `InheritedSend` for the restore's own. Only a retry clears that, and a resend does not.

**Fix.** An undo that its relay parks after a resend leaves the order, so the older one goes. A first try looked for a refusal, and failed: a relay reports the refusal of a resend as doubt.

**Test.** The script `operator/refused_undo_keeps_a_resent_refund.py`.

**Cost.** A newer undo also leaves the order if it is parked unsent because its key has expired. `why` still does not show an undo that waits for a withheld one.

**The attempt to break it,** by a model that had not written it. Three undos with a home, of which the newest was refused after its resend and the middle one had no key. Both were parked, and the oldest was sent.
