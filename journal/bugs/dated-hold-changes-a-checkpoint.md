# dated-hold-changes-a-checkpoint: a checkpoint has a hold's time from a later entry

**Fixed.** No release had it.

The simulator found it in 6 of 1,000 [mixed seeds](../mixed-seeds.md), such as 50000000000198, minutes after the change that dates a hold from its first request. A replica's saved row of a pending call differed from that of a machine that never restarted.

**Cause.** `dateHold` changed the row before anybody had called `Edit`. A checkpoint that was under way then saved the later time, so a replica that restarted from it could disagree about the hold's age.

**Fix.** It calls `Edit` first.

**Tests.** That seed and 50000000000298, in `foundBugs`.
