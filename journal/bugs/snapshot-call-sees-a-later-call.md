# snapshot-call-sees-a-later-call: a call that is a snapshot shows its run's later change

**Fixed.** Found by the simulator's mixed range, in seed 50000000000268.

A read with `isolation = "snapshot"` and a reversible call on its resource were sent side by side. The read returned that uncommitted change.

**Cause.** A call waits for the earlier calls that overlap it, but to its run such a read has no resources.

**Fix.** A reversible call also waits for an earlier snapshot call on its resources.

**Test.** `TestAReversibleCallWaitsForAnEarlierCallThatIsASnapshot`.

**Cost.** Those two calls no longer overlap in time.
