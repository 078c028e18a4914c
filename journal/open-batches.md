# Open batches: the lane's load leaves a popular row's turn

[A line of batches](batches-in-a-line.md) has since replaced them.

**The problem.** `real-day.toml` had a p99 of 37 to 60 s. Its top manifest gets 34 overwrites a second, and took one in each batch of its lane. [Those were 37 ms apart](popular-row.md#at-the-full-rate).

## The rooflines

A link that is set to 1 ms measures 1.4, and a flush takes about 0.5 ms.

| a submitted `ship` waits for | round trips | flushes |
| --- | --- | --- |
| its submission and its grant | 3 | 1 |
| ten calls to its gateway | 10 | |
| loads: six before, and three now | 3 | |
| the quote, and a hold that is logged first | 4 | 1 |
| the seal, half a batch, its own batch, the verdict and the caller's answer | 11 | 6.5 |
| **all** | **31, or 43 ms** | **4 ms** |

At a twentieth of the load, with six loads, its median was 69 ms against a roofline of 52. About 6 ms of the rest are the load generator's late timers. An earlier 97 ms had been taken on starved cores.

A turn cannot be shorter than one commit, because the next function must be given a committed value. That is a load, the worker, two trips for the log, and the database's read, prepare and commit:
6.5 round trips and three flushes, or 10.6 ms. With nearly empty batches those steps added up to 15.7 ms. A p99 of 200 needs about 22.

Even then little room is left. `rebalance-hot` thinks under a claim, which by arithmetic delays about 0.5% of all workflows past 200 ms, and other models that think again are 0.15%.

## The options

| | |
| --- | --- |
| give the successor the value that the intent will write | the only way to several overwrites in one commit. But another program spoils 3% of those intents, and the successor's function would then have seen an aborted write |
| a lane for the crowded rows | nearly every intent adds to the revenue account, which both lanes would lock for three trips |
| halve the cost of an intent | not enough. Under load it is 0.17 ms, and half of that still gives a turn of 28 ms |
| read, write and prepare the last fold in one trip | it gains 2.5 ms. About one such fold in seven has a refusal, and a prepared participant can only start again, which costs 24 |
| pipeline the folds on one connection | by arithmetic 4 ms better than the next row. It needs a second way to talk to the server, with its own time-outs. Not built |
| **keep the batch open, and fold what comes meanwhile** | one transaction takes several folds, and only the last is in the turn |

## What each change gained

Single runs of `real-day.toml --for 40s` on 32 cores, with a stamp on every step. Each pair was timed in turn. The first pair's host was busy, and others had lowered the CPU before the second.

| | median | p99 | `ship-hot`'s median | the ledger's CPU, s |
| --- | --- | --- | --- | --- |
| before | 249 | 17.3 s | 829 | 57 |
| blind writes load nothing, and adds follow a repair | 179 | 16.9 s | 251 | 34 |
| the same, on a quiet host | 130 | 11.7 s | 197 | 35 |
| and open batches, with unread inserts | 96 | 1.9 s | 129 | 33 |

- **Blind writes load nothing.** Three of a `ship`'s loads served only to vet a put or an unbounded add. They are left out only if no row could change the answer, so every error still comes at its call.
- **Adds follow a repair.** A `recount-hot` kept its claim until its verdict, so it held the hot row for two passes of the lane, 82% of the time by arithmetic. And a backlog drained in the order of its timestamps, with a few adds in each turn.
- **Unread inserts** took `BenchmarkJointLane` from 4,930 to 5,980 intents a second in batches of 25, and from 8,930 to 9,160 in batches of 256, in one run each.

**Our wrong guess** was that the rest of the turn would stay as it is on an idle cluster. It was still 30.5 ms, since the way from the seal to the relay took 13.3 and not 5. That seal reached the log just behind the 92 verdicts of its predecessor's batch, and had to wait for the last of them.
Now the verdicts leave in five parts, a millisecond apart. And a seal that has loaded the very value which the intents leave follows them at once, since the database checks that read anyway.

## The collapse at 2 ms was a decline

`postgres.toml --rtt 2ms` had a median turn of 23 ms, and yet its top manifest took 11 a second. We had blamed the batch for that too. A small load showed the row standing still for a second or two at a time.

A decline is validated by its database, and then asks its ledger, with no claim. But the log watched its answers meanwhile, as it does for a commit, and a popular row had always changed.
So the decline was repaired, claimed the row, asked the ledger again under that claim, and went round once more. The two seals already show that all answers were true at the verdict, so no watch bears on them now.
With one row at 47 overwrites a second on five cores, `ship-split`'s p99 fell from 39.6 s to 179 ms, in one run each. The two changes above were in that build too.

## What checks it

- `TestFoldsAgreeWithTheStepper` gives three quarters of its seeds their batches in pieces, and `raceOutsiders` two thirds of its rounds. Their assertions are unchanged.
- No simulator seed had ever crowded a row. Those from 35·10^12 do. In their first 1,500, one found that an attempt which follows a lost deadlock begins without its call, and could be turned away a second time.
  Another found a lock that a killed wait left open. The simulated database waits for a whole batch, so only the driver's tests have several folds.
- `TestALanePausesOnlyForACrowdedRowsNextIntent` calls the new functions, with all its old cases.

## The result, and what binds

One short run each at b98305a2, on 32 cores of a quiet host, with no violation. Every release lag was under 0.2 s at p99, and every drain under 3 s. The aims ask for the worst of three whole runs, which were not made.

| | aim | result | what binds |
| --- | --- | --- | --- |
| `real-day.toml`, 45 s | p99 of 200 ms, and 1 s for each shape | 2,281 ms. `ship-split` 13.8 s, `recount-hot` 1,020 ms | the top manifest's turn, by `ship-split`'s tail. This run had no stamps |
| Python at half scale, 35 s | p99 of 250 | 172 | |
| `postgres.toml --scale 1.5`, 32 s | p99 of 100 | 12.6 s, with a median of 232 ms | CPU: the runtime and the workers take 23 cores, before stubs and the database. In an earlier stamped run a seal took 22 ms to reach the relay, and the row needs a turn under 20 |
| `postgres.toml --rtt 2ms`, 40 s | `ship`'s p99 under 200 | 139, and none failed | |
| `audited.toml`, 40 s | p99 of 200 | 119 | |
| `crowded-row.toml`, 25 s | 200 commits a second, bystanders' p99 of 100 | 184, and 39 | a turn of 5.4 ms, which was not traced. The burst's end was not reached |

In that run the changes after open batches showed no gain on `real-day.toml`. Its p99 was 1.9 s in 40 s before them, with 5.0 s for `ship-split`. They are the verdicts in parts, the seal that follows at once,
and the rules for when a batch grows and for which rows it waits. Each rests on the stamps and on arithmetic, so they were [raced](#the-race).

The only stamped run with the first two had a crowded host, whose cores waited for 226 s in all. Its batches took 50 ms, and its p99 was 16 s. `audited.toml` had 2.1 s there, and `postgres.toml --scale 1.5` 32 s.
On a worse host three runs of 55 s had a p99 of 14, 34 and 84 s, and the code from before all this had 112 s. None failed.

### The race

`real-day.toml --for 45s`, at 98849663 and d3956e57 in turn, on 32 cores. **Other work lies between the two as well, so the gain is not shown to be these changes' own.**
Every run took 3,000 workflows a second and committed about 2,920, with no violation and no failed workflow. Each cell is the old, then the new, in ms.

| seed | 822311 | 822312 | 822313 | 822311, the whole file, new only |
| --- | --- | --- | --- | --- |
| median | 91, 78 | 92, 99 | 87, 77 | 79 |
| **p99** | 2,597, 428 | 2,455, 1,045 | 1,368, 374 | **229** |
| `ship`'s p99 | 167, 141 | 132, 193 | 134, 114 | 124 |
| `ship-split`'s | 13,390, 537 | 3,830, 2,661 | 1,819, 498 | 503 |
| `ship-hot`'s | 1,058, 2,502 | 766, 741 | 1,914, 2,011 | 1,519 |
| `recount-hot`'s | 3,153, 2,799 | 1,338, 719 | 3,269, 2,738 | 1,845 |
| `rebalance-hot`'s | 3,231, 2,752 | 716, 556 | 3,195, 1,196 | 2,488 |
| `pick`'s | 157, 110 | 120, 175 | 118, 96 | 106 |
| `put-away`'s | 169, 143 | 139, 214 | 140, 114 | 126 |
| `receive`'s | 157, 132 | 121, 184 | 124, 100 | 112 |
| `return`'s | 323, 388 | 260, 242 | 305, 317 | 250 |
| the wait for the host, core-seconds | 8, 14 | 2, 99 | 7, 7 | within the 14 |

The new code's wait for the host includes other benchmarks that followed it, so the 99 may belong to an overloaded rig.
The p99 fell in each pair, but `ship-hot`'s did not. **The whole run still misses both aims:** 200 ms, and 1 s for each shape, which the hot record's three shapes exceed.

Next we would stamp that turn again, pipeline the folds (4 ms by arithmetic), and have the successor wait on a lock of the lane's in place of polling (1.3 ms).

## The attempt to break it

No outside trial with two databases reached the rule by which a seal follows its predecessor at once, so `popular` and `popular_failover` are new. A build with counters ran each trial once, with 42 s of faults.

| trial | sent ahead | times a seal passed the verdicts | folds added to an open batch | workflows | refused by the database |
| --- | --- | --- | --- | --- | --- |
| `two_databases` | 27 | 0 | 2 | | |
| `failover` | 21 | 0 | 0 | | |
| `popular` | 364 | 30 | 39 | 2,791 | 249 |
| `popular_failover` | 839 | 92 | 38 | 2,637 | 250 |

The first two counts are one replica's, with what it replayed after a restart. The new trials broke no rule. A further rule holds every register that a Go worker's run is shown against the database's versions, even if that run never commits.
The old two [did not drain](reports.md#an-outage-left-a-rest-nine-times-as-long), for another cause.

Blind writes met an overflow, a check, an absent row, a column that had just become null, and later reads and deletes in their run. No commit was wrong.
But not every error comes at its call: an add that overflows is first told yes. A commit repairs that, and a decline did not. A decline now loads the rows that it has added to.
