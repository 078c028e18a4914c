# undo-order-lapses: after a recovery an older undo went before a newer one

**Fixed.** Found by the check from outside. A model that read the documents noticed that the promise had been widened in place of a fix.

**How it showed.** A recovery parked both undos of a workflow. The operator's retries sent the older 4.6 s before the newer.

**Cause.** An undo stops waiting for a newer one that is parked, so that a stuck hold cannot keep a refund back. A restore parks them all, though none has failed.

**Fix.** A restore keeps their order in a list of its own. An undo that is retried or resent waits until the newer ones have ended, or have failed anew. Parking only the newest was simpler, but an operator would then not see all that the workflow owes.

**Test.** `TestUndosKeepTheirOrderThroughARestore`.

**Cost.** A retried undo waits while a newer one is left parked. A backup of level 4 is restored without the list.

**The attempt to break it,** by a model that had not written it. In four runs, 100 undos kept their order through two restores, random resolves, resends and a crash, with and without homes. But if the newer undo is refused after a resend, the older refund waits unlisted, which 0.3.0 sent: refused-undo-keeps-a-resent-refund.
