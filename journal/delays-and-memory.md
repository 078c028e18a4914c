# Delays and memory: two promises that no runtime can keep

Three bugs stayed open at level 3, each with a proof that it could not be fixed. Each proof was right, about a promise that asked for too much.

## A delay

**The problem.** [most-clocks-step](bugs/most-clocks-step.md). A delay went by the time of day, so that it ran on while the cluster was down. It was also never to end early.
Most clocks that are two days ahead look exactly like machines that were frozen for two days. Two tests fed the log the same entries, and wanted opposite results.

| option | result |
| --- | --- |
| doubt a step for ten minutes, as level 3 did | a delay of 24 h ended after 10 minutes. It took three passes over all rows, at each step, and three more fields in each row |
| doubt it for longer | the same bug, later |
| the time of day **and** the log's clock, as the design had it | never early. But a workflow that is submitted while clocks are ahead then waits two days more, unless the passes that put due times back stay |
| **the log's clock alone** | never early, since that clock is a sum of monotonic intervals. No step of any clock visits a row |

An `at` becomes a delay when it is submitted. When that has passed, the time of day is compared too, once a minute, in case the clocks were ahead at the submission.
If they are wrong both then and later, an `at` is early by the true time. Nothing in the cluster knows better.

**The price.** A submission starts later by the cluster's downtime, by each election, and by whatever exceeds 250 ms of each stall of the leader. After a restore it is later by the backup's age.

**The switch rewrites no row.** Level 3's due times are times of day. The step that raises the level stores the difference between the two clocks, and due times are compared with the log's clock plus that from then on.
A million rows stay as they are, and so does their order in the queues.

**Two traps,** both found by reading `Recover`, and both now in one test:

- A restore parks what was due. By the restored log's clock almost nothing is, though the lost history ran on, and may have committed it. So that rule alone still goes by the time of day, where a wrong clock parks too much or too little, as before.
- A restore puts the log's clock forward by a lease, to end all leases. That would have started every other submission a few seconds early. The stored difference takes it back.

An effect whose key may have expired is still parked after such a step. That is safe in both executions, and promise 2 has always had that condition.

## Memory

**The problem.** [started-workflows-grow](bugs/started-workflows-grow.md) and [memory-share-aborts-begun-attempts](bugs/memory-share-aborts-begun-attempts.md). An overload was to refuse only new work.
But attempts look alike at their Begin, and one may grow to 80 MiB. Gateways broke the promise, and replicas kept it and could run out of memory.

| option | why not |
| --- | --- |
| reserve the most that an attempt may keep | six attempts would fill the default bound |
| have a growing attempt wait for room | it may hold what the others need in order to finish |
| keep pending calls and waiting seals on disk | the apply thread would read them back, and a disk has a bound too. Not built |
| abort those that grow, but for the oldest **that has a worker** | each in turn grows and then pauses, so there is no bound |
| **abort those that grow, but for the oldest of all** | chosen. The promise is withdrawn |

The hard bound is twice `max_kept_mib`, since the tokens' reserve already reaches one and a half times. A token that keeps little has the same reserve above it, so a hog aborts only its own attempts.
A commit of up to 2 KiB still goes through, since commits free memory. So do the aborts themselves, which is why a paused oldest attempt stops nobody for long.

Steps are dropped, and do not abort: they are a cache, and an abort would not free their keys. The old fear was that a person would then be asked for ever, but eight wasted answers now park the workflow.
Once one step is dropped, so are the later ones of its grant. A result without the mark of its streamed events would hide those from the next run.

In the bug's test, 50 workflows of 4,096 steps under a bound of 1 MiB kept 3,200 KiB, and now keep 2,048 KiB.

**Not done.** A gateway aborts whichever large attempt grows, and does not look at its age. A gateway without tokens counts no memory, as before.

## Tests that were replaced

| before | now |
| --- | --- |
| `TestASubmissionStartsSoonAfterMostMachinesWereSuspended` wanted a start ten minutes after the step | `TestASubmissionKeepsItsDelayWhenMostClocksStayAhead` wants it neither 10 s early nor late. The old rule is pinned by `TestLevelThreeBelievesAStepOfTheClocksAfterTenMinutes` |
| `TestNoAttemptThatHasBegunIsAbortedForWantOfMemory`, which was expected to fail | `TestOnlyTheAttemptsThatOutgrowAGatewaysMemoryAbort`: the same load, just ten of twenty abort, retryably, and never the first |
| `TestASubmissionWhoseEffectsChangeAfterEveryYesIsParked` slept for 3 s | it moves the log's clock by 3 s |

A second reader compared these three with their old text. Each is as strict about the new rule.

## The attempt to break it

On three real nodes, a delay of 25 s ended 0.9 s late after ten kills of the leader. With all nodes killed, and ready again after 10.8 s, a `delay` and an `at` both ended 9.2 s late.

**A retry after a restore started a workflow 7.8 s early.** A restore allows for the age of the backup's checkpoint, so it parks what is nearly due too, and it made all that it parked due at once.
Such a row now keeps the rest of its delay. The bound on memory was only read, and not tried on real nodes.
