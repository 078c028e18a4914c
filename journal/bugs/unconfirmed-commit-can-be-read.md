# unconfirmed-commit-can-be-read: after `sluice recover`, a caller could be told of a commit that the lost majority had aborted

**Fixed.** Found by the model that fixed [recover-commits-an-aborted-workflow](recover-commits-an-aborted-workflow.md).

A leader logs a commit that no other replica gets, and only its disk survives. The recovery named the commit and parked a notice. But `GetOutcome` answered `COMMITTED` before an operator had looked, and workflows committed on its embedded records.

**Cause.** The survivor's disk is the same whether the majority confirmed that commit or aborted it. A recovery applies it, and the notice held nothing back.

**Fix.** The commit has a row in `txn/unconfirmed` until its notice is resolved. Meanwhile its outcome is `OPEN`, its id cannot begin, and a run that has used one of its embedded records, or searched where one is, aborts.
`done` lets it stand. `give-up` puts the records back and fails the id. A workflow in the same tail that only read such a write gets a notice too.

| option | why, or why not |
| --- | --- |
| drop the tail by default | loses confirmed commits after an ordinary crash, which is the usual case |
| refuse `recover` until a flag says keep or drop | keeps the whole cluster down while callers are asked, and stops every script that follows the runbook of 0.3.0 |
| hold the commits back during the replay | later entries name their effects, and homes hash their feeds, so the log must replay as it ran |
| **apply them, withhold them, and keep the old values** | only those ids and records wait |

Only the last was built.

**Test.** `TestNoCallerIsToldOfAnUnconfirmedCommitBeforeAnOperatorHasLooked`, `TestAnUnconfirmedCommitIsWithheldUntilItsNoticeIsResolved` and `TestUnconfirmedCommitsAreTakenBackNewestFirst`.

**Cost.** After a recovery under load, the last commits and their embedded records wait for an operator, also if the majority did confirm them.
A `give-up` undoes no reversible call, since the lost replicas have usually done that. The notice lists those calls. The operator's history still lists the commit, followed by its failure.

**The attempt to break it,** by a model that had not written it. Gets, snapshots and declines aborted until the give-up and then saw the old value, and a run that had read before the give-up was repaired. A join still hears of the commit: [join-hears-a-commit-that-was-taken-back](join-hears-a-commit-that-was-taken-back.md).

**Another attempt to break it,** by a model that had not written it. Asked about a withheld and a given-up commit through every request, with and without a home: outcomes, reads, checks, snapshots and declines held. Five gaps were found: its join, its children, its submission's state, its tombstone and the order of give-ups.
