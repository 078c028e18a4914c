# The lab on real parts: two databases, a standby, and a millisecond

The figures so far were taken on stubs, or on one plain table. `real-day.toml` has the inventory and the ledger in two databases, a round trip of 1 ms, and
submitted workflows. Four things in the lab could not follow.

## The checker could not follow a lane that nets changes

It matched each write in the database's log to one step of the replay, and placed an outsider's change by counting the writes before it.
[The folded lane](folded-lane.md) writes a row once for many workflows, or not at all if their changes cancel out. The log does not say whose changes a write has.

| option | |
| --- | --- |
| read the lane's progress row, and ask the runtime for each workflow's number | exact, but the checker would believe the runtime. It imports nothing of the runtime today |
| take the first commits that give the logged value | false alarms. With `+5, -7, +7` the `+5` alone fits, and the rest then lands behind an outsider. With the search's way back taken out, the sixteenth generated history failed |
| **search, and go back when stuck** | no false alarm in 2,000 generated histories of 400 workflows on eight keys |

The search (`check/matching.go`) proposes which commits each transaction had. The replay and `check/rows.go` then judge that proposal, and name the violation.
The search is small because a commit fits only the transactions between its request and its answer. Most commits are tied to one transaction anyway: by their entries in the ledger, and
in the inventory by a row with as many transactions as writers. That also gives a new check, that a workflow's rows in one database are in one transaction.

My wrong guess was that only a transaction's last write matters. The eleventh generated history then had two valid matchings, and the audit table contradicted the one that was found.
A transaction that wrote a row three times must have had at least three steps. With that rule an unfolded table has one matching, and a doubled write is still caught.

A generated `real-day.toml` of 360,000 workflows is checked in 12 s and 1.8 GB. As a test on real servers, the driver was made to skip `COMMIT PREPARED`,
so that a later transaction finished it. The checker found 152 violations in 38 commits.

What is weaker than before, or than the format's words:

- A value that a row holds only within a transaction is no longer compared, unless the table is audited. Nobody can see such a value.
- Two lost changes that cancel out pass if they could have shared a transaction.
- A step that stores what its row holds may have no row in the audit table, since Sluice documents that it updates nothing then. A `rewrite` does that once in a million,
  which would be one run of `audited.toml` in 25.

`TestTheLogHasEveryCommittedChangeAndNoOtherThroughAKill` now runs on the audited table, and expects the same writes and the audit's rows. The checker's generator now gives a commit's rows one time. No test was deleted.

A second reader found the changed tests as strict as before, but the allowance in the audit table wider than its reason. It also excused an outsider's missing row, although an outsider's `UPDATE` always fires the trigger.
The rule is now exact: a workflow's step that changes nothing has no row, and every other write has one. That still departs from the format's "one row for each committed step".

## A promoted standby has no slot

The lab reads a run back by logical decoding. PostgreSQL 15 does not replicate slots, and one that is made after the promotion misses the first commits.
The frozen primary's log is no substitute, since it may end with a commit that never reached the standby. So the lab copies the slot's file into the base backup. The slot never moves during a run,
and decoding follows the change of timeline. The whole run is then read from the server that survived.

A fault on a database counts as undone when that takes writes again. PostgreSQL's own recovery is thus not in `slowest_recovery_ms`, and the report notes it apart: 0.1 s for a promotion, and 0.5 s after a kill at 90 workflows a second.

## The proxies took a fifth of the machine, and their millisecond was 2.3

Nobody knew, since the report had neither the bench's own CPU time nor the real round trip. Both are in it now. Each segment woke a reader, the delay line and a writer.
Now a few loops each carry many connections, sleep until the next segment is due, and then poll.

`tidewater.toml --durable --rtt 1ms --for 28s` on 32 cores, three runs of each in turn:

| | the bench's CPU, s | round trip, p50 and p99 in ms | median added wait, ms |
| --- | --- | --- | --- |
| four goroutines for each connection | 183 to 188 | 2.29 to 2.32, and 7.3 to 8.4 | 72 to 77 |
| polling loops | 78 | 1.95 to 2.14, and 4.4 to 6.3 | 57 to 63 |

So the cost fell by 58%, but I was wrong to expect accuracy from that. A loop that is busy writing notices new data late, and a loop must also wait for a core.
The next two changes were timed only on four busy cores, with `smoke.toml --scale 2 --durable --rtt 1ms --for 4s`, twice each:

| | the bench's CPU, s | round trip, p50 in ms | p99 |
| --- | --- | --- | --- |
| four goroutines for each connection | 5.4, 5.6 | 1.47, 1.62 | 2.7, 6.2 |
| polling loops | 3.5, 3.8 | 1.55, 1.67 | 6.6, 8.6 |
| and the delay counts from the kernel's stamp on the data | 2.9, 3.0 | 1.39, 1.38 | 3.9, 6.5 |
| and the loops have a high priority and little timer slack | 3.0, 3.4 | 1.33, 1.35 | 2.2, 2.6 |

The probe's figure includes four hops on loopback and two wake-ups. A link is never quicker than it was asked to be. Figures with `--rtt` from before this change are not comparable with later ones.

On 32 cores, one run of `real-day.toml --scale 0.6` then had a round trip of 1.41 ms, and 4.6 at p99. The bench cost 1.67 ms a commit, of about 11 for everything, and the full load did not fit the machine.
In `BenchmarkNetwork` a segment costs its loop 16 µs, of which 11 are the kernel's write. Letting segments share a wake-up, 60 µs early or late, saved nothing: 92 to 99 µs an echo, against 90 to 95.

Only leaving out the hop can save that write. So in a run without faults, a Go worker holds back its own writes (`cluster/uplink.go`). On four cores at 400 workflows a second, three runs of each in turn:

| | the bench's CPU, s | the workers' | median added wait, ms |
| --- | --- | --- | --- |
| through the proxies | 4.7, 4.8, 4.8 | 4.0, 4.0, 4.2 | 46, 63, 72 |
| held back by the worker | 3.7, 3.8, 3.5 | 5.2, 4.9, 5.1 | 39, 58, 50 |

At that rate it moves the cost and does not remove it, probably since each write has a wake-up of its own. I kept it for the shorter wait, and because it unloads the loops. It has not been timed on 32 cores.

Otherwise the workers and the stubs were left alone. In a Go worker's profile, the lab's own code for the history, the arguments and the pauses is about 5%. The stubs cost 0.9 ms a commit, and `real-day.toml` has only two of the four.

## Nobody played faults on separate machines

`peak-day.toml` loses a zone and a primary at the same instant, and the zone has whichever replica leads then. A script outside would have to find the leader and reach several machines within milliseconds.
A collector that sends orders would be a way to run things on other machines, with no authentication. So each part reads the workload file, asks the collector only for the start, and plays its own faults:
`sluice database` and `sluice in-zone`. The collector watches the databases from outside to learn when they take writes again.

This ran with all parts on one machine's loopback, at 120 workflows a second: no violation, none failed, and a recovery of 2.8 s.

## Smaller decisions

- **A charge is two calls,** an `add` and a `put` of the entry, one after the other. A SQL statement could not fold, and the format allows the configuration only tables and columns.
- **The caller stays in Go** with every SDK. Python and TypeScript get the whole plan as the input, since they make no draws. Their `serve` had no observer, without which the checker
  cannot bound when an attempt began. They have one now.
- **A submitted workflow's wait counts even if its worker was killed,** as the format now says. It used to be left out.
