# Priorities, keys and concurrency

## The problem

Submissions of one name were granted by due time alone. So a customer's urgent booking waited for every row of another customer's import. Between names, each entry of the log started at another one and emptied it,
so a name's share depended on its neighbours in the alphabet.

## Whose turn it is

Every replica must choose the same row, and one may have just restarted. So the order must follow from stored rows.

| option | why not |
| --- | --- |
| a ring of keys with a cursor | the ring is one more table, with a write for each key that comes or goes. Rows that are not yet due need a second structure |
| a virtual start time for each row, given when it is submitted | a row that waits for its next try has no right tag, and a key's tags run ahead while it is at its limit |
| a tree for each key | some hundred bytes for each key, and a key may have one row |
| **one tree by (key, priority, due), and one of the groups' heads** | chosen |

A head's place is the later of its due time and its group's last grant, which is stamped on it when the row before it is granted. One comparison then says both "is anything due" and "whose turn is it".
A key at its limit is dropped from the heads when it is met, and put back when a grant ends. That changes no row, so replicas may differ in it.

If a stamped head is cancelled, the row behind it has no stamp, and its key gets one extra turn. That seemed cheaper than moving stamps about.

**Priorities are drawn by lot,** from a hash of the log's position. A wheel of 21 places would be exact, but needs a stored cursor. And two pools of workers that turn one wheel could fall into step with it.

**The design had turns within a name. That is not enough.** An import and a booking are usually two names on the same workers, and a priority that counts only among bookings does nothing there. So the heads of all names compete for each grant.

**Workflows with no key share one.** If each were its own, a keyless import would be 100,000 keys, and each would have its turn before the newcomer.

**The bound of 100,000 rows for a key spares children.** Otherwise a full key whose workflows each submit the next stage could never commit one.

**The waker nearly undid this.** It stopped at 1,000 woken rows of a name. One key at its limit could be all of those, and every other key's timers stayed on disk. Rows with keys now have a bound of their own, 50,000.
A larger flood of one key's timers still delays the others. To mend that, the shelf's index would have to be by key.

## What it gains

`go test ./sdk/scenarios -run XXX -bench BookingsBeside -benchtime 1x`, with real processes on three shared cores. Imports of 5,000 rows, of 100 to 300 ms each, fill one worker's 100 slots.
Another customer books 20 times a second under the same name. The times are from a booking's Submit to its result, and each answer is checked.

| | median of each run, ms | slowest of all, ms | import, rows a second |
| --- | --- | --- | --- |
| no import | 4.0, 3.6, 3.7 | 29 | |
| no keys, which is the old order | 7,526, 7,447, 7,453 | 9,975 | 473 to 477 |
| keys | 9.6, 9.2, 9.1 | 40 | 463 to 474 |
| keys, and a concurrency of 95 | 4.7, 5.7, 5.2 | 67 | 444 to 455 |
| 200 importers with keys | 6,544, 6,550, 6,557 | 8,703 | 470 to 472 |
| the same, `low` against `high` (two runs) | 6.2, 5.6 | 54 | 472 to 482 |

The fifth row is fairness at work, and shows why keys alone are not enough. One key in 201 gets 2.4 of the 475 grants a second, and this one asks for 20.

## What it costs

The table alone, for one workflow with no key from Submit to End, three runs of each in turn on a busy machine:

| | before, µs | after, µs |
| --- | --- | --- |
| no backlog | 3.5 to 3.9 | 4.5 to 5.0 |
| behind 50,000 | 6.0 to 7.0 | 8.9 to 9.0 |

So it is not free, but a commit of `tidewater.toml --durable` costs the replicas a thousand times that. Three pairs of runs at each scale, with a fresh seed for each pair, had no violation:

| scale | replicas' CPU for each commit before, ms | after, ms |
| --- | --- | --- |
| 0.2 | 1.57, 1.53, 1.75 | 1.57, 1.43, 1.53 |
| 0.08 | 4.32, 4.05, 4.40 | 4.42, 4.11, 4.15 |

The waits say little, because other work overloaded the machine. At 0.08 the p99 was 70, 53 and 2,320 ms before, and 75, 49 and 50 after. At 0.2 it was 199, 779 and 4,127 before, and 191, 1,296 and 1,042 after.
The full rate on an idle machine was not compared.

Level 3 keeps its order. With `takesTurns` forced to false, 20 seeds with deploys had the same traces as before the change, but for the line that prints the plan.

## The attempt to break it

The outside check's trial `schedules` submits bursts of ten for four keys and two names, with a `concurrency` of 2 and all priorities. One name has three branches. Some workflows pause for a person, and some fail.
Each run that commits returns when it began and ended, and the checker counts how many overlap. A run that does not commit is not counted, since from outside it cannot be told from one that its worker has lost.
In two trials with 143 faults, all 3,684 accepted workflows ended as they should, and no key passed its limit. In the first, where that was counted, every key reached it.
A parked undo under a limit was only read: its workflow waits, and only running rows are counted. The shares of 16:4:1 were not measured from outside.
