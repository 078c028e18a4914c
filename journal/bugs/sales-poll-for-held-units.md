# sales-poll-for-held-units: plain sales collapsed beside late bookings on rows that run dry

**Fixed.** A tester's sales made 880 a second alone, and 50 to 160 beside 80 open late bookings. `workloads/extra/dry-bookings.toml` has that shape, with arrivals that do not wait.

**Cause.** A sale that needs held units is busy, since its answer depends on the carrier's. Its gateway took that for another program's lock.

- It probed the row, which was free, and sealed again. Each probe queued behind the lane, and took a session that other workflows' reads needed.
- Meanwhile new bookings held whatever a restock brought. So the row never had free units, and never was empty: the sale got neither a yes nor a no.

**Fix.** The verdict says `HELD`. The gateway then probes nothing, and its next seal waits in the log for the row's promises, as a recount does (P25). That keeps new promises off the row until the sale has its answer.

Each version ran that workload once with one seed, at 500 a second, on four cores of a crowded host. So the counts say more than the waits. No run had a violation.

| version | a sale's median and p99, s | a booking's p99, s | the database's CPU, s | log commands |
| --- | --- | --- | --- | --- |
| before, two runs | 0.4 and 18.2; 0.8 and 17.4 | 17.8; 18.8 | 45; 45 | 54,342; 47,431 |
| no probe | 0.7 and 19.6 | 20.0 | 22 | 56,567 |
| and a wait in the log | **0.12 and 1.7** | 5.9 | 21 | 26,773 |

The sales now get more of the scarce units: 924 bookings committed, where about 1,090 had.

**What is left.** Such a sale must wait for about one call, so clients that wait for each sale still sell less on that row. It waits for those promises even if a restock comes first, unless one is overdue.
A booking that needs held units still asks again with growing pauses. If those waited in the log, the first to be woken would make the others wait for its own call.

**The attempt to break it.** A model that had not written it found that the fix had also dropped the record's name, by which a submitted workflow gives way (W32).
So while a carrier was down, each sale or booking that needed its promises' units kept a worker's slot until `retry_timeout`. It gives way after 3 s of pauses again.

By reading alone, replicas agree: those of 0.4.0 keep `met_held` as an unknown field, and overdue promises wake their waiters in order of birth. A promise never waits for a seal once it holds units, so there is no cycle.
One needless wait was seen and not tried. If no open promise owns the held units, as after a restore, such a sale keeps the row's bookings waiting for 2 s at a time.

**Tests.** `sales_wait_for_held_units`, `TestASaleThatNeedsHeldUnitsWaitsInTheLog` and `TestASubmissionThatNeedsHeldUnitsGivesUpItsSlot`.
