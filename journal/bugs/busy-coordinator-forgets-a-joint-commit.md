# busy-coordinator-forgets-a-joint-commit: an order is charged without its stock, and a retry charges again

**Fixed.** A model that tested the databases from outside found it. A coordinator committed 2,500 workflows while a joint verdict was held. The replay could then not tell that it had that commit.

**Cause.** The coordinator forgot verdicts up to the last that the log had received, held ones included.

**Fix.** It forgets only up to the first held verdict. Since nobody passes a held intent any more, the lane cannot get that far ahead either. See [proving a history](../proving-a-history.md).

**Test.** `TestALaneForgetsNoVerdictThatTheLogStillHolds`, and the script of that name, whose other commits may now wait.

**Cost.** None.
