# refusing-carrier-collapses: each promise makes the next ones slower

**The slowdown is fixed.** A promise still costs more than in 0.3.0. Found by a model that timed [the guard](../kept-promises.md#the-cost-under-load) under load. It was never released.

**How it showed.** `refusing-carrier.toml --for 25s --scale 0.33` had a median added wait of 8 to 47 s, against 0.11 s in 0.3.0.

**Cause.** Every write of a row looked twice into the guard's GiST index. Many entries share a `what`, as all promises share 0, and that index copes badly with those. Ended entries stay in it until a vacuum.
In one trace a look-up took 180 µs. The lane fell from 600 verdicts a second to 250 within 40 s, and then suddenly recovered, presumably with a vacuum.

**Fix** (`guard.sql`). A write looks once, into a btree. The exclusion constraint, which writers with older snapshots need, has a radix tree. The guard refuses exactly what it did before.

| index, after 40,000 entries with no vacuum, on a busy machine | µs for an insert | for a look-up |
| --- | --- | --- |
| GiST on two ranges, as it was | 69 | 36 |
| with a btree beside it | 76 | 6 |
| GiST on one numeric range | 119 | 56 |
| SP-GiST on an IPv6 address | 15 | 23 |
| **with a btree beside it** | 19 | 6 |
| only a btree, which cannot serve older snapshots | 5 | 6 |

The indexes had stopped growing after three of 30 rounds, each of 60,000 entries and a vacuum.

**Under load.** These are `--for 25s --scale 0.17` with the seeds 11 and 12, in turn on seven cores of a shared machine. Its load average rose from 15 to 65 meanwhile. No run had a violation.

| | 0.3.0 | before the fix | with it |
| --- | --- | --- | --- |
| median added wait, s | 0.12, 20 | 29, 18 | 0.54, 11 |
| CPU of both databases, s | 34, 29 | 84, 53 | 39, 36 |

Those cores do not carry a scale of 0.33: the median was 8.5 s in 0.3.0, and 4.9 and 22 s with the fix.

On a 32-core VM that ran nothing else, ae0300e5 and d4190cd4 then ran at that scale in turn, with fresh seeds. No run had a violation, or waited for its host for more than 2 core-seconds.

| | 0.3.0 | with the fix |
| --- | --- | --- |
| median added wait, ms | 107, 102, 101 | 157, 142, 135 |
| p99 | 268, 434, 141 | 350, 225, 236 |
| the runtime's CPU for each commit, ms | 4.90, 4.64, 4.26 | 4.77, 4.52, 4.41 |

**Wrong guesses.** We took the 39 log commands for each commit for a second loop, of runs that a full lane turns away. Over a whole collapsed run there were 10, against 7, and about one abort for every two workflows. That rule is unchanged.
We also meant to skip the guard in rehearsals. But only the guard knows what another cluster's promise has read.

**Test.** `TestEndedPromisesDoNotSlowTheGuard` counts the pages that a write's look-up reads. It allows 10, and found 28 without the fix.

**Cost.** One more index on the guard's table.

**The attempt to break it,** by a model that had not written it. Writers at all three isolation levels were refused for text, char and numeric keys, and got through afterwards. It was not timed, and the queue was tried only by a slow mixed load.
