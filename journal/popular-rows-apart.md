# Popular rows on slow links

## The problem

On [separate machines](two-databases-apart.md) a round trip takes 2 to 4 ms, and 25 at p99, and the lane 40 to 100 ms. The top manifest needs 35 overwrites a second.
By default it made 20 to 28. With [chains](chains.md) it starved in an overload, and the hot row's adds were 44% of the slowest 1%.

`workloads/extra/popular-rows-apart.toml` has those rows at their full rates, among 200 workflows a second. With `--jitter` it shows the same on four cores: 23 turns a second by default.
The figures here are from that, with stamps at each seal, repair, intent and verdict. The machine was shared and often overloaded, and each is one run of 35 s unless it says otherwise. No run had a violation.

## By default, the row cannot keep up on such links

| a turn, by the stamps | round trips | ms |
| --- | --- | --- |
| the successor's gateway sees the row change | 1 | 5 |
| the worker runs the function again | 1 | 4 |
| the seal goes through the log to the relay | 2 | 10 |
| the batch reads, writes and prepares, and its `COMMIT` arrives | 2.5 | 13 |
| **the quickest turns** | **6.5** | **32** |
| waits for a batch ahead, the hosts' stalls, and the 6% of turns that do not overlap | | 7 to 11 |

So 35 a second need a mean round trip under about 3 ms. On quiet machines that were 2 ms apart, the real day kept up but for one spell of 15 s.

**Can the next result be ready before the value is shown?** No. Only the workflow's own function can compute it, and to run that on a value is to show it the value.
Chains are just that, and the fence keeps the value inside the function. A value that is held back in a gateway or an SDK saves nothing, since the word that it has committed takes as long as the value does.

| not built | gain by arithmetic | why not |
| --- | --- | --- |
| the relay says that the row has committed | none | its word takes 1.5 trips through the leader, and a load takes 1 |
| two loads in flight, or one that waits in the server | 1 or 2 ms | twice the loads, or locks on the lane's busiest row |
| a batch locks and reads the successor's rows from its old seal, and waits open | 1 trip and the wait, about 10 ms | Under load it gains nothing: see [the floor](#the-floor) |
| it also writes the new seal while the log stores that | 1 more, which would make about 20 ms | the lane would take an intent that has no number yet |

**A queue that grows fails nobody.** The 352 failures of that trial were, by their code and their age of about 160 s, the load generator's own patience. A seal waits for about `repair_queue` at most, and the rest wait as submissions, which have no deadline.
With 38 offered and 24 served for 40 s, waits grew to 25 s and none failed. A direct workflow is still refused, as it is at any full queue.

## The floor

With the open followers, the relay stamped each successor's arrival and each `COMMIT`. These are two runs of 60 s through one gateway, with `--jitter` and a median round trip, R, of 3.6 ms. The host withheld much of the CPU.

| ms | round trips | median | mean |
| --- | --- | --- | --- |
| from a `COMMIT`'s leaving to the successor's arrival | 4.5 | 17.7, 19.5 | 26.6, 28.0 |
| from there until its batch asks for its turn | 0 | 0.1, 0.1 | 3.2, 3.1 |
| from its arrival to its own `COMMIT` | 2 | 11.7, 13.5 | 18.5, 19.3 |

So a usual turn is 6.5 R and 6 to 10 ms of flushes and work, and hides no other wait. Stalls add half as much again, since a turn passes five machines.
**35 turns a second need R under about 3 ms, and a p99 of 250 ms needs slack too, so about 2 with no stalls.** Beyond that only chains help.

- **Reading the successor's rows ahead spares no trip at 3,000 a second.** The successor commits after every intent with a lower number. About ten arrive in the last round trip before it, and their rows must still be read.
- **A watcher's load that waits for no other** should gain a quarter of R. It was switched within each run. Two runs gave 2.4 and 2.7 ms of the mean, each ± 1.6, and nothing of the median.
  The two above, which were to confirm that, gave −0.3 and −0.4 ± 1.1, and 0.6 and 0.1 of the median. So the commit "a successor's load of its row waits for no other load" was taken back.
- **A load every 2 ms, or every 1 ms,** gained 0.5 to 1.0 ms of the median, for several times the loads. In the second case the batch then took 0.5 to 1.6 ms longer.

## A chain's turn leaves the log

A turn was three round trips and the applying thread's queue: from the log to the worker and back, and consensus. But a pending value is only a guess, so it needs no consensus.

| option | verdict |
| --- | --- |
| the leader pushes the value to a seal that still waits in the log | Its worker would be in the next run while the old seal could yet commit |
| gateways talk to each other | 1.5 trips, but a new mesh of connections |
| **the log sends the next three seals back with tickets, and a mailbox in the leader passes the values** | Chosen. Two trips, and the log trusts none of it |

| the top row's wait outside the lane, ms: mean and p99 | before | with tickets |
| --- | --- | --- |
| seed 7 | 33, 139 | 22, 94 |
| seed 9 | 29, 110 | 26, 109 |
| seeds 8 and 9, with the first change for adds too | 26, 91; 29, 110 | 30, 449; 22, 85 |
| a lane of 110 ms, likewise | 49, 262 | 35, 340 |

A run of seed 8 with tickets alone met a stall of the whole lane for 9 s, whose cause we did not find. In a backlog, four turns in five now take under 12 ms, with a mean of 8.
So the means fell, and two tails did not. The one that we traced came from a run that had left the fence, and from another row's model. Both are below.

## What stopped a chain

With `--database-delay 60ms` the lane takes 400 ms, and a third of the row's intents miss. That made rare stalls common, and the longest gaps between intents named them.

| in the order of their fixes | overwrites a second, of 38 offered | `ship-split`'s p99, s |
| --- | --- | --- |
| with tickets | 21.0 | 23.8 |
| **A decline overtook the queue,** since no reader waits for a reader's claim. Each pending value was replaced before its run ended. After eight it waited for committed values, and the chain stood still until the lane was empty. It now waits for its place | 29.9 | 14.3 |
| Eight repairs came soon where misses are common. The bound is now eight misses, or 32 repairs | 30.3 | 14.6 |
| A table's description expires every 5 s, and a blind write then needed a load. That held the turn up, or ended a fenced run. A write that the original made unloaded now stays so | 33.2 | 6.2 |

Two more came later. A fenced seal that waited for a model's claim on another row kept its own row, and stopped it for 567 ms. That fix was not timed.
And **tickets had slowed a backlog's drain:** a full row calls those who wait at the pace of its repairs' claims, which now last four turns.
That showed in a run with a killed and a paused leader, a killed and a paused gateway, a killed worker and a failover. It had no violation and no failure, but `ship-split`'s p99 was 39 s. With each claim's time divided among its turns it was 8.6, again with neither.

## Adds

An add must wait while a model thinks about the row's exact value, or that workflow never commits. It could go first and be ordered last, but its mail would then leave before an earlier conflicting workflow was decided, which promise 4 forbids.
Traces of the slowest adds showed four waits that nothing needs.

| an add waited | now |
| --- | --- |
| for the slow repair's verdict | it follows that intent |
| for a queued overwrite that had a claim, through three of the model's pauses | a queued overwrite has none |
| for a pause on a value that was about to change. The seal had been sent ahead behind a chain, and took an earlier intent's value for the last one's | nobody is sent ahead behind a pending value |
| for a second pause, if the log itself found the repair stale | the adds go in between |

With a lane of 110 ms and the first two fixes, five of eight rebalances still paused twice in a row over the same adds, and the adds' p99 outside the lane was 1,476 ms. With the fourth and most of the third it was 813, in a lane of 86.
A run has only about ten pauses, so luck moves that figure as much: it was 989 before any fix. The traces and the scripts are the evidence, and not those times.

## What is left of the p99, with chains

By arithmetic, as shares of the day's workflows that pass 250 ms, where 1% is allowed:

| | share | what would lower it |
| --- | --- | --- |
| adds and recounts behind a model's pause | 0.45% | A quarter of the pauses are spoiled by another program. A gateway that watched the row could end the claim then: 0.08%, for a new command and a timer |
| overwrites that miss, and pass the lane twice | 0.2% | A fresh load beside each repair: 0.07%, for 360 loads a second |
| `return`'s own second thoughts | 0.1% | nothing |

On separate machines, with tickets and the first two fixes for adds, the real day had a median of 74 ms and a p99 of 227, and `ship-split`'s was 264. By default it had 84 and 839. The peak day had 145 and 554.

## What it costs elsewhere

On 32 quiet cores, 30ebb663 and 9adeee37 in turn. That is all of the work since 0.4.0, and not only this.

| | 30ebb663 | 9adeee37 |
| --- | --- | --- |
| `crowded-row.toml --for 15s`: the row's commits a second | 207, 190, 197 | 212, 213, 239 |
| its bystanders' p99, ms | 36, 38, 32 | 32, 28, 25 |
| `tidewater.toml --for 32s`: median | 14.6, 14.6, 15.5 | **16.2, 16.2, 16.5** |
| p99 | 26.7, 27.1, 27.5 | **28.3, 28.0, 52.2** |

So the crowded row has gained, and Tidewater's day is about 1.4 ms slower, for the same CPU. Plain `ship` has lost as much, so the popular rows' rules are not the cause. We have not found it.

## The attempt to break it

A tester read the tickets, the mailbox, the fence's list and the rules for adds, and found no wrong answer. A letter is only a guess, a pending value never becomes a hint, and all that the log knows of a ticket is in a stored row.

- **Found:** 2 of 1,774 seeds with chains panicked. A seal's letter was awaited in a deferred call, which ran while the simulator unwound a killed gateway. No real gateway could meet that. The seed 57000000090301 is kept.
- **Held:** a real cluster with two chained rows at about 45 commits a second each, through a kill and a pause of the leader and of a gateway, and a kill of the database. Of 9,409 workflows none failed, and the check found nothing. That was one run, with the Go SDK.
