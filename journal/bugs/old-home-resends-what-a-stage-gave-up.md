# old-home-resends-what-a-stage-gave-up: with a home and a backup of 0.3.0, `resend` books what a stage has refunded

**Fixed.** Found by a model that tried to break the fixes of the operator's tools.

A home owes a booking at a backup of level 4. The carrier then refuses it, and a stage refunds. The operator restores, runs `upgrade finish` as the runbook says, and then `resend`. The load is booked and its mail sent, and nothing is parked.
This is what remains of [resend-sends-what-a-stage-gave-up](resend-sends-what-a-stage-gave-up.md). By reading, the same goes for the writes of an unconfirmed commit after a recovery.

**Cause.** `Outbox.Doubt` marks such an effect only from level 5 on. The orderer makes up for that with `ExemptUnproved`. A home does not, and nothing marks the effect when the level rises.

**Fix.** The orderer and each home mark such effects in the entry that switches them to level 5, if anything is still withheld. A gateway refuses `resend` until then. That also covers a restore that 0.3.0's own program has made.

**Test.** `TestTheSwitchExemptsWhatAHomeHasInheritedAtLevel4`, and the script `operator/old_home_resends_what_a_stage_gave_up.py`.

**Cost.** In a cluster that has been restored, that entry reads all that is owed once.

**The attempt to break it,** by a model that had not written it. Played its story without any upgrade finish after the restore: the booking stayed parked. Held. The story could not be started on 0.2.0.
