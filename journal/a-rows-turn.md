# A popular row's turn, outside the lane

**The problem.** The top manifest of `real-day.toml` gets 34 overwrites a second, and another program writes it once a second. Its queue was [the day's p99](where-the-time-goes.md).
This entry is about all of a turn but the lane's own batch, about the adds that wait for a model, and about the log's hops.

## The account

Every step was stamped, in a run of 34 s at the full rate on 32 cores, with the first change below. The light load has the popular rows at their full rates, and 200 workflows a second in all, on four cores.
A link's round trip was 1.4 ms, and a flush 0.45. Figures are means in ms, of one run each.

| a turn | its floor | light | 3,000 a second |
| --- | --- | --- | --- |
| from the last batch's end until the successor's gateway sees the row change | −2.3 | −1.0 | −1.1 |
| the worker runs the function again | 1.4 | 2.5 | 2.6 |
| the seal reaches the applying thread | 2.6 | 3.4 | 7.2 |
| the intent reaches the relay | 0.7 | 0.9 | 2.1 |
| it waits for a batch | 0 | 2.1 | 0.2 |
| its own batch | 7.0 | 9.8 | 16.6 |
| **a turn that goes so** | **9.4** | **17.8** | **27.6** |
| the share of turns that do not, and their length | | 6%, 35 | 8%, 72 |
| **all** | | **18.9** | **31.2** |

| a hop through the log | floor | light | 3,000 a second |
| --- | --- | --- | --- |
| the command waits for company | 0 | 0.6 | 0.7 |
| a follower stores it | 1.85 | 1.9 | 2.0 |
| it waits for the applying thread | 0 | 0.04 | 2.2 |
| its task is applied | 0 | 0.2 | 4.1 |

A workflow's start took 6.7 ms under the light load: 4.8 for three round trips and a flush, 0.6 of waiting for company, 0.6 for the load generator's late timer, and 0.7 of CPU.
Its 12 at the full rate were that and the applying thread, which was 95% busy. So no timer or hand-off was hiding in the start, or in a repair.

The generator's ten timers in a `ship` each fire 0.4 to 0.6 ms late. Those 4 to 6 ms count as added wait, and were left so: to remove them would make Sluice no quicker.

## What each change gained

**An entry's replies leave when it is applied.** They had waited for the whole task, which under load has several entries, and so had every query.
At the full rate, a seal's way to the relay fell from 4.2 ms to 1.6, a verdict's reply from 7.7 to 2.7, and the median from 126 to 88. That is one pair of runs, and the host kept the first waiting for 40 core-seconds and the second for 2, so the gain is overstated.
It shrinks as the thread gets idle.

**A stale verdict breaks no overlap.** Another program's write cost one wasted turn and two slow ones. The successor saw the new value, but had to wait for the doomed intent's verdict, and after that neither could be sent ahead again.
Now the successor follows at once, the stale seal goes back to the head of the queue, and a seal may be sent ahead four times. A decline gives up its claims as an intent, as a commit does.
Under the light load, with a sleep in each batch that made a turn as long as at the full rate, 93 of 932 turns missed the overlap before, and 56 of 966 after. The mean turn fell from 30.0 to 28.9 ms, and the row's median wait from 2.3 to 1.6 s.

**An add waits for one pause.** `rebalance-hot` thinks again for up to 1.5 s under its claim, and another program spoils a quarter of those repairs. It kept the claim for its next pause, so the same adds waited for two or three.
It now goes back to the queue behind the adds that wait. In the same pair of runs, the adds' p99 at the gate fell from 2,827 to 1,801 ms.
The rest came from an overfull manifest: seals that had waited there were older than the claim, and changed another row that the model had read. With a shorter queue it was 1,229 and 1,310.
A seal is also no longer sent ahead while intents change another of its reads.

**A watch lasts half as long.** If the database refuses an intent, its row never changes, and the successor had watched for twice the lane's usual time. Now that a seal can be sent ahead again, once is enough.
Where the database refused 27% of a row's overwrites, it took 32.7 and 32.9 commits a second before, and 39.3 and 37.4 after. The real day has no such refusals.

**Verdicts and repairs do not wait for company.** Their frame says so, and later entries make up for it, so there are no more entries. In one run a verdict reached the thread in 3.2 ms, and a first seal in 4.1.

**What they cost elsewhere.** Without and with all but the shorter watch, in turn, on four cores of a crowded machine. No run had a violation.

| | without | with |
| --- | --- | --- |
| `crowded-row.toml --scale 0.5`: the row's commits a second | 118, 185, 234 | 162, 208, 265 |
| its bystanders' median, ms | 31.7, 18.5, 13.9 | 20.7, 16.4, 13.6 |
| their p99 | 113, 62, 49 | 431, 109, 85 |
| at 0.35, which the row keeps up with, and in the other order: their median | 13.5, 13.2, 12.4 | 16.8, 14.8, 13.5 |
| their p99 | 37, 33, 49 | 48, 38, 37 |
| `tidewater.toml --scale 0.1`: median | 11.1, 10.8, 10.9 | 10.4, 11.5, 10.0 |
| p99 | 25, 22, 20 | 21, 58, 35 |

The p99 was higher in seven pairs of nine. We found no cause, and the machine's own noise was larger, so a small cost is not ruled out.

## What failed, or was not built

| | |
| --- | --- |
| no waiting for company at all | It gained 2 ms of the light load's median. At the full rate there were 9,200 entries a second in place of 835, each cost the thread about 65 µs, and the cluster collapsed |
| half the wait | 1 ms of the median by arithmetic, for about 5% more CPU |
| no open batches, with no line either | The median fell from 88 to 85 ms, but a turn took 43 ms, and the p99 rose from 625 to 2,122 |
| two loads in flight for a watched row | 0.45 ms of a turn by arithmetic, for twice the loads. A wait in the server is no better: `pg_sleep` counts in milliseconds, and `NOTIFY` takes a lock on the whole server |
| sending a decline ahead | 0.1 ms of the mean turn, and every reader of the row would poll it |
| the database prepares a seal while the log stores it | 3 ms of a turn. It needs a way from one gateway to another, and a batch that may yet lose an intent |
| applying an entry before it is on a majority | It would hide the thread behind the round trip. But every reply and query must be held, and a leader that is deposed must load its state again |
| starting a function before its submission is logged | 4 ms of the median. A gateway would choose the worker, past the log's slots, keys and priorities |

**Wrong guesses.** That a repair makes round trips for loads, steps or quotes: it makes one, to its worker. That the start had a batching delay.

## With the line

These have all of the above, and [the line](batches-in-a-line.md). Each is one run, in ms.

| | a link's round trip | hand-over | log and feed | wait | own batch | turn |
| --- | --- | --- | --- | --- | --- | --- |
| the light load, in turns that overlap | 1.4 | 1.2 | 4.5 | 1.3 | 12.2 | 18 |
| one row that drains a queue of a minute | 3.0, with a p99 of 10 | 2.0 | 7.5 | 0.1 | 19.0 | 29 |
| the full rate, on a host that withheld 70 core-seconds | | 3.3 | 7.2 | 1.7 | 23.8 | 36 |
| and one that withheld 240 | | 3.5 | 6.9 | 2.0 | 20.8 | 33 |

A long queue has no slow mode: all of its 1,042 turns overlapped, at 35 a second. But **a turn is about seven round trips, so 34 overwrites a second need a mean round trip under 3 ms, and a short batch.** Beyond that only [chains](chains.md) help.

The last two rows are from six runs that were to race four ideas, one each and one pair: a follower that starts when the `COMMIT` ahead has returned, more threads in the gateways, half the wait for company, and no pause for a successor.
Those two rows have the first and the second. The host withheld up to 900 core-seconds in the others, so the race decided nothing, and none of the four was kept.

## What is left of the p99

The adds that wait for `rebalance-hot` take about 0.45% of all workflows past 200 ms, and `return`'s own second thoughts 0.14%. No runtime can shorten those, so the day's p99 is the others' p99.4.
A run of 100 s has only about 14 such pauses. By arithmetic, about one run in 25 has enough of them to pass 1% by themselves, and shorter runs do so more often.
