# Opening level 7 after level 6 had changed

**Every change since 0.5.0 waits for level 7. A program in CI replays both builds' logs in both builds, and compares every reply and row.**

## The problem

b9791818 was written while level 6 was unreleased, so it changed that level's rules in place. Then its parent, 0693ddee, became 0.5.0.
An upgraded replica would have replayed a released log by other rules. [45 of 82 simulated clusters showed that](bugs/unreleased-rules-at-a-released-level.md).

## The options

| option | verdict |
| --- | --- |
| take b9791818's changes out of the state machine | Simple, but it loses fixes and speed, and the gateways rest on some of them |
| refuse 0.5.0's disks, or demand a stop with an empty log | No rolling upgrade, and a killed node has no way forward |
| migrate a checkpoint, and replay no old entry | The entries after it have confirmed commits |
| **put each change behind level 7** | Chosen. It took about 200 lines, in files named `level6_*` |

Fifteen of the changes already had a predicate, against level 5, so only their number rose. These had none, or shared one with a released rule:

| change | at level 6 |
| --- | --- |
| tickets, misses and a reader's place in a chain; giving up only some claims | `makeWayAtLevel6`, and eight repairs |
| the window on seals, and the windows' growth, memory and weighing of a queue | `NextAtLevel6` and `WaitForAtLevel6` |
| how fast an overflow calls its backlog, and which places need no turn | as before |
| whether a time-out counts in an overload, and with whom its suspect runs | it counts, and runs alone |
| an operator's "done" for a prepared promise, and the words of two parked reasons | as before. A reason is a stored row, so its words are a rule |
| three hints in a seal | the gateway drops them |
| the guard's version, which went from 3 to 5 | a new gateway takes either. 0.5.0 takes any later one, so the SQL may be run at any time |

Two more faults showed in the reading. A row of windows from level 6 has no window on seals, so the first sweep at level 7 would have stopped every replica on a nil pointer. And a new gateway refused every late write beside the old guard.

Some new fields do reach the log at level 6: an entry's lag, a heartbeat's trips and full databases, and a report's least time. No rule of that level reads or stores them.

## The proof

`make same-traces` compares whole simulations, so any change to a gateway makes every seed differ. The upgrade under load compares only a digest of the decisions, for one workload.
[The last check](one-level-back.md#the-attempt-to-break-it) used a tap that was then thrown away. This one is `internal/lab/samerules`, and CI runs it, since each later fix can make the same mistake.

It compiles a tap into both state machines with Go's `-overlay`, so no release needs a hook. One small program is compiled in each tree, and prints every reply, and every changed row after each fifth entry.
It reloads the machine from its rows now and then. The comparison is by bytes, and ends where a log reaches a level that one build lacks.

| the logs came from | logs | entries | differed |
| --- | --- | --- | --- |
| both simulators, before the gates | 342 | 77,000 until the first differences | 45, one for each of 45 clusters |
| both simulators, after: 62 seeds of 0.5.0, and 20 of this build at level 6 | 358 | 100,500 | none |
| 0.5.0's tests of the state machine, and six of its benchmarks on real nodes, with chains, promises, rates and an overload | 6,230, some of them duplicates | not counted | three |

Two of those three had the bound that a gateway of 0.4.0 puts on a Take. We had deleted it with level 5, but 0.5.0 heeds it at any level, so it is back. The third was of a test that has no level.
One more log, of 159 MB, was never compared. The comparison keeps both outputs in memory, and was stopped at 50 GB. So give it no such log.

What it does not cover: queries, what gateways say to each other, and SQL. For those there are the two upgrades under load, and `TestPromisesOutliveAKillAndAChangeOfRelease`.
That kills a loaded node while late, prepared and mixed promises are open, three times. The new build finishes 0.5.0's promises, 0.5.0 finishes the new build's, and level 7 finishes those of level 6.

## What went with level 5

Its rules went as [the last time](one-level-back.md), and with them the losses that were not ordered, the hand-over of spare holds, and the refusal of a checkpoint with renewals. 0.5.0 waits for the first, and refuses the last.

| stays | why |
| --- | --- |
| the end of a promise of 0.4.0, and the search for its guard | No upgrade has waited for either. A dump may bring both back |
| the refusal of an old seal that counts on that guard | It can wait for a person through any number of upgrades |
| the checksums' place in a snapshot's token, and the count of tombstones | They are in paused workflows' steps, and in old rows |
| a file that may lack what the stored one lacks, until `upgrade finish` | Every release that adds a refusal needs it |

Workers still give level 5 in their heartbeats. Nothing that they must send has changed since, so the SDKs of 0.4.0 and 0.5.0 go on working. `OldestWorkerLevel` says so, where `OldestLevel` did.
