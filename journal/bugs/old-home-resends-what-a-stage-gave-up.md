# old-home-resends-what-a-stage-gave-up: with a home and a backup of 0.3.0, `resend` books what a stage has refunded

**Open.** Found by a model that tried to break the fixes of the operator's tools.

A home owes a booking at a backup of level 4. The carrier then refuses it, and a stage refunds. The operator restores, runs `upgrade finish` as the runbook says, and then `resend`. The load is booked and its mail sent, and nothing is parked.
This is what remains of [resend-sends-what-a-stage-gave-up](resend-sends-what-a-stage-gave-up.md). By reading, the same goes for the writes of an unconfirmed commit after a recovery.

**Cause.** `Outbox.Doubt` marks such an effect only from level 5 on. The orderer makes up for that with `ExemptUnproved`. A home does not, and nothing marks the effect when the level rises.

**Test.** The script `operator/old_home_resends_what_a_stage_gave_up.py` is expected to fail.
