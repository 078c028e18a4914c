# restored-decider-lists-a-key-never-sent: after a restore a deciding call was listed with a key that was never sent

**Fixed.** Found by a model that tested the operator's tools from outside.

**How it showed.** The operator asked the carrier about the listed key, found nothing, and ran the id again. It booked twice.

**Cause.** A restore cancels an intent's effect and parks another in its place. The list made a key from the id of every effect.

**Fix.** The stand-in carries the call's request and key. What has no request, such as a commit in a database's lane, shows no key.

**Test.** `TestADecidingCallIsListedAfterARestoreAsItWasSent`.

**Cost.** While it is parked, the terms of its tool change only by force.

**The attempt to break it,** by a model that had not written it. Played it with a home, with a backup of 0.3.0, and with both. The listed key was right each time.
