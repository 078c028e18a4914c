# Chains: overwrites of one row that do not wait for its database

## The problem

The top manifest of `real-day.toml` is read and overwritten 34 times a second, so its turn must be under 29 ms. On separate machines its queue grew for a whole run, to 96 s.
Stamps on the real code, with links of 1.3 ms, showed where a turn went:

| ms | light load | as busy as 3,000 a second | as 6,000 | light, with standbys |
| --- | --- | --- | --- | --- |
| from the last batch's end to the new seal | 2.1 | 3.2 | 13.0 | −4.2 |
| the log and the feed | 4.4 | 4.3 | 5.5 | 4.6 |
| the wait for a batch | 2.7 | 2.0 | 0.4 | 4.0 |
| its own batch | 9.8 | 14.3 | 50.5 | 29.1 |
| **the turn** | **19** | **24** | **69** | **34** |

So the row gets fewer turns as the load grows, just when it needs more.

**The roofline.** An overwrite that sees only committed values needs a commit in two databases and a round of consensus, which is at least 11 ms.
One that may see its predecessor's write needs only the trip from the log to the worker and back, and that round of consensus. That is three round trips and a flush, or about 4.5 ms.

| option | verdict |
| --- | --- |
| a lane of its own for the row | It needs the revenue row too, and 11 ms |
| promise first, and take turns in the log | It shows no pending value, but locks other programs out of the row |
| shorter batches, and several in flight | Good for all else. The prototype's turn was 29 ms at 3,000 a second, and 49 at 6,000 |
| **repair with the value that the intents ahead will leave** | Chosen. The prototype's turn was 8 to 10 ms at every load |

That value may abort, and an aborted write should never be visible. The prototype had no fence, and the checker found 65 to 265 dirty reads in each run. So each collection must ask for chains, and the fence is part of them.

## A fenced run is dropped, and never waits

The first plan had a fenced run wait, at its first new call or step, until a verdict showed its very value. It would then go on.

| | it waits | **it is dropped** |
| --- | --- | --- |
| the value never commits | it must be dropped all the same | it is dropped |
| the value commits | it goes on | it runs again, from recorded steps, which costs no model and no call |
| a new request, and a wait in the log for a verdict's value | needed | not needed |
| the end of the fence | a second state in three SDKs, and in the receipt | a run is fenced from its start to its end |

Dropping was needed either way, and waiting saves one run of code that takes about a millisecond. So only dropping was built. The step is made at the same moment in both: once the intents ahead have their verdicts.

**What it may do is a list.** To forbid calls, steps and questions was not enough. Reading the code for what else leaves a run found these:

| way out | closed by |
| --- | --- |
| the next repair's `changes` quote the fenced run's arguments, and a model reads them | the fenced run is forgotten, and each repair is about the last run that was not fenced |
| the history shows the old run's answers as they are now | it is given the calls from before the pending value |
| the ledger refuses a derived write, in words that quote it, before the inventory has checked the read | no refusal aborts a fenced run |
| the run leaves out its charge, and the gateway undoes that to make way | such a run is dropped |
| the gateway asks PostgreSQL whether a write fits its column | it does not ask, since the lane refuses a misfit too |
| a derived key shows in `sluice why`, or in a deadlock's message | resources and ordering keys must be the original's |
| the run takes the value from `changes`, and never repeats the read | its seal must read each pending value |
| the MCP server is built on the Go SDK, so it would have offered the fence | an attempt that thinks outside a step offers none |

The gateway judges all calls, so that rule is written once. An SDK needs only to end the run at a step, a snapshot, a question, a stream, an agent, or an error that is no decline.

**The offer is in each commit,** and only after a get that says its collection chains. An offer in every commit was tried first, and cost three bytes for everybody. One in the heartbeat could not have left out an attempt with an agent.

## A miss

If another program writes the row, or an intent is refused, all the chain's seals in the lane are stale. The prototype sent each back with a new pending value, so all got the same one, and all but the oldest ran in vain.
They now return to the row's queue inside the log. No gateway hears of that verdict, so it counts towards no limit.

**What failed.** At first such a seal was simply decided again. The simulator found two that each had read what the other would leave. Each missed, followed the other, and missed again, for ever. A seal that has missed must now be repaired first.

**A wrong guess.** The simulator reported fenced runs that were told of a refusal. Their gateways had loaded the row anew, to confirm a refused add, so those runs were fenced in name only. A pending value now counts as confirmed, since a lane judges all that follows from it.

## What it gains

These ran on 32 cores at 2982c3af, with two databases and links of 1 ms. None had a violation or a failed workflow.
`workloads/extra/popular-row.toml` overwrites one row, and its lane has little else to do. Each of its lines is one run.

| offered to the row, a second | chains | it took | its writers' median and p99, ms |
| --- | --- | --- | --- |
| 60 | no | all | 126, 269 |
| 100 | yes | all | 62, 133 |
| 180 | yes | 127 | a growing queue |

So chains double the row's rate at a light load. The default's turn grows with the lane's batches, and a chain's should not. That was not measured above 3,000 a second.

| `real-day.toml` for 45 s, with `--chains` | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| core-seconds that the host withheld | 80 | 22 | 7 |
| median and p99, ms | 76, 205 | 67, 211 | 62, 106 |
| `ship-split`'s p99 | 185 | 156 | 124 |
| `ship-hot`'s p99 | 1,446 | 2,254 | 779 |

One run without chains, shortly before, had 62 and 168, and `ship-split`'s p99 was 343. The two were not timed in turn.

**Chains do not decide the day's p99.** A run has about five repairs of `rebalance-hot`, in which a model thinks while the hot row's adds wait. Those adds are near 1% of the day, so the p99 follows the luck of the pauses.
A slow repair that had missed also kept its claim for a second pause, which the default does not allow. It now gives that up. With only the hot row's shapes, and twice the rebalances, `ship-hot`'s p99 was then 1,317 ms with chains and 1,332 without.

**Where a turn goes,** by stamps on four crowded cores, with round trips of 1.4 ms:

| ms | median | mean |
| --- | --- | --- |
| the gateway reviews the original | 0.06 | 0.11 |
| to the worker, its run, and back | 1.78 | 2.30 |
| the gateway checks the fence, and seals | 0.16 | 0.22 |
| to the log, its consensus, and the next repair | 3.86 | 4.98 |

A turn grows with the links: at round trips of 3.5 ms, on starved cores, the row took 51 a second. The top manifest needs about 35 in the real day, the peak day and its double, since those spread the manifests. (We first took it to need 68 and 136.)
Three round trips are 4.3 of those 5.9 ms, so little is left to tune. Each miss also wastes the turns of the seals that are in the lane, which was 12 to 17% of all.
The leader could send the next repair when it gets a seal, and not once that is logged. That would save about 2.5 ms, but a gateway would have to start a run that the log has not asked for. [Tickets](popular-rows-apart.md) later did it another way.

## The checks

The checker excuses a dirty read only if the run says that it was fenced, paid for no model step, waited for no service, and neither committed nor declined to its caller. A fenced run that paid or waited is a violation by itself.
The bench's workers had to change too. They think again when a value differs from the last run's, and a fenced run that was dropped would have hidden that difference, and so eased the workload.

The model's six mutants fail, and so do eight of the code. One of those has no fence at all, and both the simulator and the bench's checker report its dirty reads.
A run of 45 s with two failovers, a killed leader, a killed worker and a paused and a killed gateway had no violation.

The tests first held a write in its lane with a trigger that slept. On a loaded machine the lane's limit of 250 ms put it out. They now hold it in the network.

## The attempt to break it

A tester read every way out of a run, in the log, the gateway and the three SDKs, and found none for a pending value that the list above lacks, apart from the last two points below.
The weak side was the way in: **a fenced run's review is shorter than any other's,** and three things committed that should have failed. See [fenced-run-skips-a-review](bugs/fenced-run-skips-a-review.md). `prepareFenced` now runs the same phases as any other seal.

With the mutant that has no fence, 20 s of `popular-row.toml` at 0.4 of its rate gave the checker 55 dirty reads. The real code gave none.
The checker excused a discarded run all its reads, and now still checks its balances.

The same tester read the table shortcuts, and found no wrong answer: the review answers each of their calls again, and a put is offered only with all its columns. A repair could get [the wrong coordinator](bugs/repaired-shortcut-has-the-wrong-coordinator.md).

## What is left

- Where a trigger changes a row's columns, every pending value is wrong. The row then takes what it would without chains, and its workflows miss up to eight times.
- The database is sent a fenced run's writes. It rolls them back, but not a sequence's number, or what a trigger does outside it.
- An operator who resolves a stopped lane's intent as done, where the database has not applied it, vouches for its reads. That is so of any intent.
- A function can still end its caller's own context, its goroutine or its process, or spoil its own input. Its attempt then ends, with no word of the value. [The other ways out are closed](bugs/fenced-run-ends-its-attempt.md).
