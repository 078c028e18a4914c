# Open reports that have no test yet

[The README](../README.md#known-issues) lists the open bugs that have a test. These still need one, or the proof that they cannot happen. Models found them all.

A fix whose entry records no attempt to break it has had none.

## In prepared promises

The first was reproduced in the driver, and can give a wrong answer. The others were found by reading.

- A row that a promise reads, and that its own statement locks `FOR UPDATE`, is free at the early commit, before the late writes. The case was a `get` of a customer, an `INSERT ... SELECT ... FOR UPDATE` and a late take. The guide recommends such a lock for `own_rows`. To mend it, a promise whose `keepReads` skips a locked row should make its late writes early.
- The preparation proves no floor, so after a failover between the first pass and it, a server that lacks commits could prepare.
- If a remaking fails in one of two databases, `done` rolls back the other's prepared writes, though the parked reason says that they may stand.
- `release_after` can race with a yes, by milliseconds, in a database that is only read. `sluice release` takes the read locks of an apply that is under way.
- Under steady bookings a marker may nearly always exist, so snapshots and SQL reads may starve.
- A `SHARE` lock's short `lock_timeout` never cancels autovacuum.

## On a host that is short of CPU

| name | what is reported |
| --- | --- |
| real-day-collapses, peak-day-collapses | [Such a host](bugs/overfull-database-collapses.md#what-is-not-shown) commits less when it is offered more. The peak day has not been run again |
| the trials `chaos` and `homes` | At e5696c85, with the seed 904417 on a host that withheld 40% of its CPU, they broke no rule of safety. But they drained only after 236 and 303 s, where the limit is 150, and nothing accounted for 563 and 531 deadlines. Neither has been run since |
| [two-databases-meets-deadlines](bugs/unnamed-rows-convoy.md) | Nothing accounted for 57 deadlines among the 16,752 workflows of the trial `two_databases` |
| a convoy in the trial `single` | Seen once, with the seed 7 on four crowded cores. Five workflows met their deadlines behind one hot record. Its claimant waited 37 s for a second record, which a younger workflow took between its repairs |
| result-collector-thrashes, sick-gateway-unexplained-stall | Starved nodes waste work, or stall |
| [a worker that dials during a flood](flaky-tests.md#a-worker-that-could-not-join-after-a-flood) | In one test it had not joined 30 s after the flood had ended |
| a row that another program keeps updating | At e5696c85, workflows that read it took up to 263 s. With no fault, 3 of 91 met their deadlines. Two of those were waiting for a rest, which [no longer uses up a default deadline](bugs/rest-uses-up-a-readers-deadline.md). The load has not been run again |
| D29b | Two searching workflows that slept outside a step held up writers for 40 of 140 s |

## Seen from outside, and not traced

Models that tested e5696c85 saw these, most of them once, and had no time for a script. The worst come first.

| where | what is reported |
| --- | --- |
| N160 | A purchase whose answers are lost until its hold expires should be parked. While its venue granted new holds, it was sent again under each, and was not parked in 90 s |
| an MCP service that answers 307 | It is reported as "the connection was lost, or spoke another protocol" |

## Found by reading, or left by a fix

| where | what is reported |
| --- | --- |
| [function-reorders-its-writes](bugs/function-reorders-its-writes.md) | In a function with over 32 writes, a constraint can refuse the commit for want of a put that was left out. It is only a refusal before any effect: the whole workflow aborts, and the same writes commit outside a transactional function |
| [go-schema-is-not-its-json](bugs/go-schema-is-not-its-json.md) | A call with a nil embedded pointer still fails its schema. It is only a refusal before any effect: the function does not run, and the error names the missing members |
| [a fenced run](chains.md#what-is-left), only with `chains = true` | Go's `Tx.Cancel` and Python's `SystemExit` end it, so a caller learns that much of a value that may abort. A replayed snapshot does not stop a provisional result. Just after a move, only the SDK stops an abort's reason, a snapshot or a pause. None has been reproduced |
| [a function with a session](../docs/sqlalchemy.md) | A `COMMIT` or `ROLLBACK` that it sends as SQL, against the guide, can leave its call in doubt or make it twice. A deferred trigger on the table of calls could refuse the first |
| `backup --keep` | It never removes the `.partial-*` folder of a job that was killed |
| a schedule that was just added | If a backup is taken before the schedule's first due time is logged, which takes about 250 ms, a tick of the lost time is neither parked nor run again after a restore |

[The verdicts](verdicts.md) say which promises have not been tried, and why.

## Checks that are still weak

[The others](strict-checks.md) are strict again.

| check | what it now misses |
| --- | --- |
| the trial `survivor` | PostgreSQL, deciders, blind writes, hosted functions and ids that run twice |
| the outside check's cases | Faults, and the Go and TypeScript SDKs |
| the outside check's probes | A newcomer that dies in a move to a new address |
| the simulator | Two promoted standbys, and a second database beside an old primary. No fresh seed gates a merge. Second readers found two checks weaker: consent, and claims after a lost attempt. A change of a read's terms still excuses a stopped replay, and its operator follows a refusal that names `max_prepared_transactions` without asking whether that was due |
| the tests of idle attempts and heartbeats | A real lack of CPU |
| `TestASlowLaneNamesTheOldSnapshot` | A lane that folds |
| B4, and admission's first wave | The first has no rule, and the second a bound of 150 ms where it had 100 |
