# restore-ignores-without-hold: after a restore, `retry --without-hold` does not send the purchase

**Fixed.** Found by a model that tried to break the fixes of the operator's tools.

A purchase is parked at the backup, since no hold can be had. After the restore the command says that it "will be sent again, even if no hold can be had". It is not sent, and is parked again with the advice to give that flag.

**Cause.** `doubted` drops `HoldExpired` from the parked result, and `Outbox.retry` heeds the flag only if that is set.

**Fix.** The flag counts for every parked purchase, whatever it was parked for. Keeping the mark through a restore would have mended only this case: a purchase that its service refused, and whose hold expired while it was parked, ignored the flag too.

**Test.** `TestARetryWithoutAHoldIsHeededWhyEverThePurchaseIsParked`, and the script `operator/restore_ignores_without_hold.py`.

**Cost.** None.

**The attempt to break it,** by a model that had not written it. With no restore, retried a refused purchase without a hold while the venue refused holds, before and after its hold expired. It was sent once each time, and nothing stayed parked.
