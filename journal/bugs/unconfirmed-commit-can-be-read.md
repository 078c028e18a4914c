# unconfirmed-commit-can-be-read: after `sluice recover`, a caller can be told of a commit that the lost majority had aborted

**Open.** Found by the model that fixed [recover-commits-an-aborted-workflow](recover-commits-an-aborted-workflow.md).

A leader logs a commit that no other replica gets, and only its disk survives. The recovery names the commit and parks a notice, but `GetOutcome` answers `COMMITTED` before an operator has looked. By reading, its embedded records can be read too.

**Cause.** The survivor's disk is the same whether the majority confirmed that commit or aborted it. A recovery applies it, since dropping it could lose a confirmed commit.

No fix was built. A fix would withhold the outcome and the records until the notice is resolved, and would have to take the commit back on a no. `--drop-unconfirmed` drops all such commits, the true ones too.

**Test.** `TestNoCallerIsToldOfAnUnconfirmedCommitBeforeAnOperatorHasLooked` is expected to fail.
