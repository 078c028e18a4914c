# Full lines, chains, promises and a backlog, under faults

## The problem

Each of the four had been tried by itself, and none under faults and load. The outside check could not reach them: its shop has 24 callers, its popular rows have no chains, and nothing in it builds a backlog.

## The options

| option | result |
| --- | --- |
| `sluice bench` with `real-faults.toml` and `--chains` | kept as a second witness. It has no promises, and its faults come at fixed times, at which a scaled-down lane is mostly idle |
| more load in the trial `shipments` | not tried: its callers are Python threads, and a third of its shapes do not fold |
| **a trial of its own, `rush`, with a Go worker** | chosen |

- **A line fills only behind a queue.** Four cores make about 1,500 commits a second, which is a line of two or three. So half of the faults first hold the ledger's answers for up to 2.5 s, and strike once two followers are in flight. Lines of six were seen.
- **The counters come from outside.** `pg_locks` shows the followers, `pg_prepared_xacts` and the pins show the promises, and the proxy says which gateway owns the lane's sessions. The worker logs each value that a fenced run is given.
- **Each shape has callers of its own.** In one closed loop the slowest shape would soon be all of the load.
- **A sixth of the popular rows' writes break a constraint,** so a third to a half of the fenced runs see a value that aborts. Three in sixteen try to take that value to a step, a service or an error.

## Can its rules fail?

The trial `rush` forges 26 records, and each must break its rule. One build also had two mutants:

| mutant | caught by |
| --- | --- |
| the Go SDK lets a fenced run take a step | 10 steps saw values that never committed |
| a successor rolls back each subordinate that it finds, whatever the decision | Sluice itself stopped the lane. The record had 2 half commits and 62 bookings with no commit |

## Wrong guesses

- The first carrier refused the undo of a hold whose purchase was to be refused. Sluice parked those undos, rightly.
- Prepared promises first credited the row that all sales share. At that commit each had the row to itself during its call, so only 56 committed in 160 s. They now have 400 rows.
- `nice` did not keep the simulator or a build out of a bench's way, as long as a trial ran beside it. Linux gives each session an equal share, and each of a trial's processes has a session of its own. Three drills missed their limits for that.

## What it does not count

Tickets, slices that join an open follower, and guarded writes cannot be seen from outside. The trial's tables and shapes qualify for all three, but no figure shows how often a fault met one.

[The verdicts](verdicts.md#the-check-of-level-6) have each run.
