# lost-leases-poison-a-backlog: after two lost leases, an idle cluster ran one workflow at a time on each worker

**Fixed,** from level 6. Found in runs of an overloaded cluster.

**How it showed.** In `lost-leases.toml` every lease ends twice. The idle cluster then committed 11 workflows a second for 100 s, and 4,103 of 75,131 failed.

**Cause.** A submission that had lost two attempts ran with no other such on its worker, so that one which kills its workers could not take the same others with it each time. That takes every loss for evidence against each workflow, also when 700 were lost together.

**Fix.** Suspects run in companies that shrink with each loss, and only a loss with no other suspect counts towards parking (W29). A company is at least an eighth of what was lost with it, so those workflows take at most eight rounds.
A workflow that kills its workers may now kill two more, among 100 suspects, before it is alone. [The other rules that were tried](../starting-work.md#suspects) are in the journal.

**Tests.** `submissions_lose_their_leases_together` fails without the fix. `submission_that_kills_its_workers` is unchanged.
