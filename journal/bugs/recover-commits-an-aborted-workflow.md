# recover-commits-an-aborted-workflow: `recover` turned a refunded abort into a commit, and reported nothing

**Fixed.** Found by a model that tested the operator's tools from outside.

**How it showed.** A leader logged a commit and was cut off. The majority aborted the attempt, refunded its charge, and was lost. After the old leader's recovery the workflow was `COMMITTED`, with its credit, and nothing was parked.

**Cause.** A recovery applied the whole log, and doubted only the calls that its end still owed. `resend` would even have made that end's writes.

**Fix.** Each entry notes its leader's commit index. `recover` names every commit beyond the highest note, parks a notice and its submissions, and keeps its writes from `resend`. `--drop-unconfirmed` leaves those entries out. See [after a lost history](../after-a-lost-history.md).

**Test.** `TestARecoveryParksEachUnconfirmedCommitWithAllThatItOwes`, `TestACommitThatOnlyTheSurvivorHadIsNamedAndParkedOrDropped`.

**Cost.** A few bytes in each entry, and some notices after each recovery under load. This left [unconfirmed-commit-can-be-read](unconfirmed-commit-can-be-read.md).

**The attempt to break it,** by a model that had not written it. Rolled every node from 0.3.0 to the new release, back and forward again under load, and recovered: none of 1,407 confirmed commits was lost, no effect doubled, and an idle cluster had nothing doubted. In a log that 0.3.0 wrote, all since the checkpoint is doubted, and --drop-unconfirmed dropped 8 confirmed commits of 47, which the dry run had named.
