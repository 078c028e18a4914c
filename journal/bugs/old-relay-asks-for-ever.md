# old-relay-asks-for-ever: a relay that has lost its lane never stops

**Fixed.** Found by the simulator, with the seed 61375659091580 at 64b2924f.

**How it showed.** Two minutes after the storm, a gateway still sent its database a batch of a lane that had since started afresh, and the log an empty report after each. No answer was wrong.

**Cause.** Nobody tells a relay that it has lost a lane: the database refuses its grant. But this batch had a floor that the database had lost for good, and that is checked first.

**Fix.** After every 16 failures a relay asks the log whether the lane is still its own.

**Test.** `TestARelayThatKeepsFailingFindsThatItHasLostTheLane`.
