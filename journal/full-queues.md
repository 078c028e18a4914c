# A full queue must not feed itself

**The problem.** A record's queue of repairs, and a database's lane, refused a seal once they were `repair_queue` long. The workflow was undone, ran again when it liked, and was refused again.
Three measurements showed that this is the brief's abort storm:

- One row that was offered 400 overwrites a second fell from 251 commits a second to 22, with 218,000 aborted attempts. Its lane used 0.14 of a core.
- The outside check's `database` mix committed 60 a second on four cores. After a burst of 400 a second for 20 s it committed 18 to 20, and still did so 90 s later.
- A lane that had stopped for an operator let attempts charge and refund 17,980 times in 15 s, for 4,486 workflows.

**The rule.** A queue that cannot take a workflow gives its id a place, and the id begins no attempt until the queue calls it. Whoever has been called passes every full queue.
A lane is met at a run's first call to its database, so most runs are held before they have done anything. The rules are P17 and P18, and `internal/txn/overflow.go` has them in one table.

## The options

| option | why not |
| --- | --- |
| every seal waits, without a bound | nothing is undone, but the queue grows until its head is always about to pass its deadline. Waiting attempts also keep their pending calls, and submitted ones their workers' slots. Not built |
| refuse at Begin, by the workflow's name | a direct workflow has none, and one name may have many shapes. `crowded-row.toml` charges before it first touches the row. Not built |
| refuse when the crowded record is read | most readers do not overwrite it. Not built |
| places in strict order | a newcomer is refused after its work, so every workflow would run twice for as long as there is a backlog. Cores that were over half busy would never catch up. Not built |
| newcomers always first | those who were refused starve while the overload lasts. Not built |
| **newcomers first, but one turn in eight for the refused** | kept. On paper it recovers from a burst at up to 89% of the capacity |

So a workflow that overwrites a crowded record is still undone once. We found no way to avoid that without a guess about what it will do.

## A crowded row

One row, 360 overwrites a second for 20 s and then 80, with a fifth as many bystanders, on four cores that also ran PostgreSQL and the load. One run: the row committed 197 a second from start to end,
the bystanders' p99 was 63 ms, none failed, and there were 3,960 aborts for 10,972 workflows. The whole of `crowded-row.toml` does not fit those cores. On them the old rule committed 13 a second on the row, with 131,676 aborts.
On 32 cores, in one run of its first 40 s, the row committed 202 a second and the bystanders' p99 was 25 ms. They had been 54 and 3.4 s.

## The burst took four tries

The same four cores, one run each. Commits are from 60 to 90 s after the burst, and were 58 to 63 a second before it. That load alone keeps the lane nearly always busy there, so little is left for a backlog.

| | commits/s | open attempts at the end |
| --- | --- | --- |
| the old rule | 18 to 20 | |
| places, and a lane that holds new runs | 40 | 4,975 |
| and a window, from the age of the oldest intent over the number in the lane | 39 | 5,989 |
| a window from the lane's busy time over its verdicts, and seals at the gate count | 70, and 52 in a later run | 463, 451 |
| **and a lane that has overflowed stays full until its queue is short** | **66, and 75 in a second run** | **367, 219** |

**Our wrong guess was that the retries were the whole cause.** With them gone, we dumped the graph of waits. Four fifths of 5,000 open attempts were in chains that ended at an intent, and the lane always had its 256.

1. **A slow lane kept itself slow.** It decided about 90 intents a second, so each spent 3 s in it. Another program changed their rows meanwhile, there were over two repairs for each commit, and a popular record got one turn in 3 s.
   Hence the window: a lane takes what it decides in 250 ms, and repairs overtake the seals that wait for room.
2. **The lane did not look full.** Only 200 to 400 seals waited for it. Another 2,500 waited for each other's records, and would need it next. They now count while the lane has no room.
   They must not count otherwise, or one crowded row would close its database to everybody.

3. **A queue just under its bound kept itself there.** That was the run with 52: reads were 3 s old at their verdicts, and there was a repair for each commit. A lane that has overflowed is now full at a sixth of `repair_queue`, which halved the repairs.
   The price is that a lasting overload of workflows which think for seconds may leave the lane idle between waves. We did not measure that.

**The first estimate of a lane's pace failed.** Little's law holds in a steady state, and we took one sample for each report. It swung from 0.7 to 143 ms, and the one low value called the whole overflow at once.
The pace is now averaged over half a second in which the lane had work. It may only double in that time, since a script showed that an outage was taken for the pace.

With the last rule the direct workflows that wait longest sleep in their callers, and so are not open. Many of those used up their five attempts, and failed as `OVERLOADED` before they had begun. Submitted ones fell from 993 to 454.

A window in time alone would shrink for ever behind a database whose every trip takes over 250 ms. So it is also at least four of the lane's quickest trips. It grows to 2,048, where the fixed bound was 256.

## Limits

- Submitted workflows that wait in a read of a service that has no lane keep their slots until `retry_timeout`.
- A workflow that charges before its first call to a closed database has charged. A direct one then waits for up to 30 s, and a submitted one is refunded, once.
- Calls are paced by turns, and a called workflow may think for a minute before it seals. A long backlog of those can overfill the queue. They then wait there.

## Changed tests

| test | pinned | now |
| --- | --- | --- |
| the script `lane_changes_its_relay` | a seal aborts at a stalled lane | it waits, is no intent, and commits afterwards. `TestAtLevel3AStalledLaneRefusesASeal` has the old rule |
| `TestASlowPauseLastsOnlyAsLongAsTheBoundThatRefusedItIsFull`, "a lane" | the submission is refused at its seal | it is refused at its first call. The assertions are the same |
| `TestASubmissionThatAHotRecordHasRefusedDoesNotSleepForMinutes` | a record refuses one submission 22 times | it is unchanged, but runs at level 3. At level 4, `TestACrowdOnOneRecordIsUndoneAtMostOnceEach` fails at a second refusal |
| `TestACrowdOnOneRecordIsUndoneAtMostOnceEach` | four seeds of 60 workflows, which stopped filling a database's row as the code changed | twelve seeds of 200, of which eleven do. The assertions are the same |

## The attempt to break it

A tester ran a Python and a TypeScript worker with default options against PostgreSQL, with half of the workflows submitted. Some charged before their first call to the database, and some after it.
Nothing hung, the rows matched the commits, and exactly the committed workflows stayed charged. One run each:

| | workflows | failed, all of them direct | most refunds of one workflow | a bystander's longest wait |
| --- | --- | --- | --- | --- |
| a row at three times its capacity for 10 s | 1,800 | 13 | 1 | 0.3 s |
| a lane at four times its capacity for 15 s | 1,950 | 0 | 1 | |
| `sluice_progress` is locked for 72 s | 1,260 | 0 | 1 | 0.1 s |
| the lane is stopped for 40 s, and replayed | 1,260 | 194, each within 10 s | 1 | 1.0 s |
| PostgreSQL is frozen for 72 s, while its lane is empty | 1,260 | 0 | **2** | **20 s** |

In the last row no intent waited, so the lane never stalled. Submitted workflows waited in their reads, and took all of their worker's slots. Those that had charged first were refunded at each `retry_timeout`.
Now a heartbeat names a database that keeps such reads waiting, the lane's relay probes it, and an unanswered probe stalls the lane as an intent does. The waiting reads then give way.
To fail those reads in the gateway would have needed no protocol, but a backlog would then circle through the workers at every pause. And one gateway's word must not close a lane, since its own link may be at fault.

**The second reader** found the four changed tests as strict about the new rule. `stalled_lane_holds_new_work` has the refusal's text that `lane_changes_its_relay` lost.
The crowd's test still bites: it fails if a record may refuse a workflow that it has called.
One change in admission was weaker, and not listed. `TestAGatewayThatKnowsItsCostLetsNoFirstWaveIn` lost its surge of twice the capacity, and its bound of 100 ms, when its ceiling lost the race.
The kept ceiling gives 116 and 135 ms. `TestAGatewayThatKnowsItsCostBoundsTheFirstWaveOfAnySurge` has both surges again, with 150 ms. With no ceiling they take 165 and 327.
