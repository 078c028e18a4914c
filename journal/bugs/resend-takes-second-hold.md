# resend-takes-second-hold: `resend` authorized a card that had been captured

**Fixed.** Found by a model that tested the operator's tools from outside.

**How it showed.** A capture was owed at the backup, and was then made. The restore came after its hold's lifetime. `resend` took the purchase off the list, waited, and made a second authorization that was never voided.

**Cause.** A resent purchase whose hold had expired was rescued as after any outage.

**Fix.** If a lost history may have made it, it is parked in doubt instead. Only the operator's `retry` asks for another hold. See [after a lost history](../after-a-lost-history.md).

**Test.** `TestAResendAsksForNoSecondHold`. Two older tests wanted the rescue to follow from `resend` alone. They now want the purchase in doubt, retry it, and then check all that they did before.

**Cost.** An operator must ask about each such purchase, unless its tool has a lookup.

**The attempt to break it,** by a model that had not written it. It holds with a home, and with a backup of 0.3.0 after upgrade finish. Before that step the second hold is still taken.
