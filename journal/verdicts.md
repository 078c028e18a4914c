# A verdict for each promise

Models that had not written the code tried these on real processes. B, R and D are [the outside check's promises](../internal/lab/outside/promises.md). N numbers the further promises that a model listed from the documents of ae0300e5.

## The check after level 6's last fixes

A model that wrote none of the runtime ran each trial once, with fresh seeds and the default time of faults, on four cores a trial. Other tests shared those cores, and the load of the 32 was 70 to 235.
**No rule of safety was broken: nothing was lost, doubled, early or unserializable. Seven of the 21 runs failed on limits of time.** None was run again on a quiet machine.
**82cef556 came afterwards, and was not checked.** It takes the schema `sluice_state` out of the PostgreSQL driver. "Met" is as [below](#the-check-of-level-6), and a deadline is one that no fault or rate accounts for.

| at | seed | trial | workflows | faults | met | missed |
| --- | --- | --- | --- | --- | --- | --- |
| 0e869fcb | 390230 | `rush` | 40,456 | 30 | 18, 5, 21, 21, 19 | |
| 0e869fcb | 390230 | `rush_failover` | 32,746 | 24 | 16, 11, 16, 21, 23 | a probe after one of two failovers |
| 0e869fcb | 390230 | `rush_unchained` | 34,750 | 27 | 22, none, 16, 24, 24 | |
| 0e869fcb | 390230 | `upgrade`, from 30ebb663 | 26,041 | 26 | | |
| 0e869fcb | 390230 | `shipments_failover` | | 43 | | |
| 0e869fcb | 390230 | `shipments_lost_prepared` | | 41 | | |
| 0e869fcb | 390230 | `lost_commits` | 9,998 | 24 | | |
| 0e869fcb | 390230 | `holds` | 17,279 | 49 | | |
| 0e869fcb | 390230 | `chaos` | 53,386 | 51 | | 16 deadlines; a drain of 153 s, where the limit is 150 |
| 0e869fcb | 390230 | `single`, judged without its forgeries | 56,792 | 16 | | 229 deadlines |
| 6c1ab34e | 596070 | `rush` | 34,157 | 27 | 14, 9, 13, 15, 25 | |
| 6c1ab34e | 596070 | `holds` | 17,511 | 51 | | |
| 6c1ab34e | 596070 | `shipments_two` | | 45 | | |
| 6c1ab34e | 41346 | `rush_failover` | 32,382 | 26 | 23, 9, 22, 23, 20 | |
| 6c1ab34e | 41346 | `rates` | 8,808 | 33 | | 1,220 deadlines; 2,409 workflows ended at one, where 5% may |
| 6c1ab34e | 41346 | `sick` | 15,508 | 32 | | 19 deadlines |
| 6c1ab34e | 979739 | `upgrade` | 29,678 | 24 | | 40 deadlines |
| 6c1ab34e | 979739 | `shipments_prepared` | | 40 | | |
| 6c1ab34e | 979739 | `popular_failover` | 6,647 | 38 | | |
| 6c1ab34e | 100076 | `lost_commits` | 11,003 | 22 | | |
| 6c1ab34e | 100076 | `power`, with 7 real power losses | 64,404 | 10 | | 528 deadlines |

- **The probe.** No direct workflow with 5 s committed in the 32 s after a promotion. Other workflows' mail went again after about 17 s. Meanwhile a gateway was cut off and later paused, a replica was wiped, and a tide of submissions came. So [the fixes](bugs/direct-work-waits-after-a-failover.md) have not ended this.
- **`chaos`.** At the limit one workflow was open, and had waited 63 s for an approval. It then committed. The others had drained in 141 s.
- **`rates`.** The bank allows 55 requests a second. It was sent 26 to 36 for the first 160 s, and 50 only after 240 s. So the learned rate, which recovers slowly, may be a cause. That was not traced further.
- **`upgrade`, `sick` and `power`.** When the faults ended, over 1,000 attempts were open. Most of the listed waits were for `item`, `docs` and `registers`. The deadlines of `single` were not traced.
- **Three of the misses are older than these fixes.** The server of 2746131c, with the same seeds at a load of 60 to 120, left 1,105 deadlines in `rates`, which also drained too late, 108 in `sick` and 406 in `power`. One run each cannot say which server is better.

| promises | verdict |
| --- | --- |
| B1 to B3, B5, B6, B9 to B14, R2, R3, and the documents' promises of safety that these trials reach | no rule was broken. Many have further rules in trials that were not run |
| D13b, D14q, D14r, D14s, D38d, D44e | held in the rushes at 0e869fcb |
| B7, B15, B16, D51 | no rule of `single` for them was broken at 0e869fcb |
| D1, D27a | no rule for them was broken, at 6c1ab34e only |
| those that rest on deadlines, on a drain or on a commit after a failover, such as B8, R1, D11 and D14d | no wrong answer, but broken for the limits of time above |
| D11e, D13c, D27b, D38e, which are new | no rule checks them. `rates`, `holds`, `sick` and the rushes may reach their code. The probe above is what D38e should help |
| D48a and D63, which are new; D52a; B4 | not tried |

**Not run:** all other trials, among them `homes`, which was stopped as it began, `two_databases`, `failover`, `recovery`, `survivor`, `backups`, `rush_one`, the probes and the cases.
`rates`, `sick` and `power` were not run at 0e869fcb, although the queues of a rate's keys and the leader's handover changed in between. Nor were the simulator's fresh seeds or the drills of `sluice bench` a part of this check.

## The check of level 6

A model that wrote none of the runtime ran these on four cores of a machine whose load was mostly 30 to 120. **No rule of safety was broken on real processes. Some limits of time were missed,** and only the upgrade was run again on a quieter machine.
[The trial `rush`](rush.md) is new. "Met" counts the faults that struck while a line, a chain, a prepared promise, a late promise and a backlog were there.

| at | trial | workflows | faults | met | missed |
| --- | --- | --- | --- | --- | --- |
| ac9f3a4c | `rush` | 84,168 | 32 | 20, 13, 20, 25, 25 | |
| ac9f3a4c | `rush_failover` | 48,195 | 31 | 22, 10, 11, 20, 26 | a probe after a failover |
| ac9f3a4c | `rush_one` | 80,953 | 34 | 31, 20, 1, 8, 19 | |
| 0ed22e4e | `rush_failover` | 45,134 | 38 | 26, 10, 17, 31, 35 | |
| 0ed22e4e | `rush_unchained` | 60,690 | 39 | 22, none, 13, 23, 33 | |
| 0ed22e4e | `upgrade`, from 30ebb663 | 40,350 | 24 | | 224 deadlines |
| b3b77934 | `rush_failover` | 47,354 | 27 | 16, 10, 8, 20, 18 | |
| f3d98efb | `rush_failover` | 42,387 | 27 | 14, 9, 24, 22, 23 | |
| f3d98efb | `rush_one` | 80,209 | 33 | 27, 16, 15, 19, 19 | |
| f3d98efb | `promised_two`, `shipments_lost` | | 54 | | |
| d2f2b0be | `rush_failover` | 24,206 | 25 | 14, 10, 19, 24, 24 | |
| d2f2b0be | `shipments_prepared`, `shipments_lost_prepared` | | 87 | | |
| 1fa244b4 | `rush` | 23,299 | 27 | 18, 9, 18, 23, 25 | |
| 1fa244b4 | `rush_failover` | 25,998 | 24 | 15, 6, 10, 11, 18 | a probe after a failover |
| 1fa244b4 | `rush_one` | 60,439 | 23 | 11, 10, 11, 11, 14 | |
| 1fa244b4 | `shipments_prepared` | | 41 | | |
| 1fa244b4 | `popular_failover` | 6,893 | 24 | | a probe after a failover; a drain of 172 s, where the limit is 150 |
| 1fa244b4 | `upgrade` | 51,464 | 18 | | 1,480 deadlines; a drain of 200 s |
| 96d6f808 | `rush_failover` | 34,827 | 28 | 16, 9, 22, 22, 22 | |
| 96d6f808 | `rush_unchained` | 32,997 | 26 | 16, none, 14, 19, 20 | |
| 96d6f808 | `upgrade`, at a load of 8 to 17 | 25,228 | 28 | | |

The probe is a direct workflow with 5 s to commit, and is tried for 30 s. In both rushes thousands of others committed meanwhile, and other faults overlapped. Beside a backlog and with no fault, eight such probes took 0.5 to over 5 s.
The upgrade's deadlines at 1fa244b4 began while some nodes were old, and while gateways refused 10,000 workflows for want of CPU. The quieter run had no deadline, but it also had another seed and later code.

`sluice bench` found no violation in these, at a scale of 0.07 or 0.1. A workflow *fails* there when its patience ends.

| at | drill | workflows | failed |
| --- | --- | --- | --- |
| 0693ddee | `real-faults` and `postgres-faults`, with `--chains` | 22,627 and 17,966 | none |
| b3b77934 | `real-day`, upgraded from 30ebb663; `stalls --durable` | 21,136 and 25,386 | none |
| b3b77934 | `failover`, `disaster` and `gray`, beside a rush | 25,576, 31,133 and 17,789 | 6,351, 323 and 845 |
| d2f2b0be | the same three, at a load of over 100 | 36,064, 44,810 and 25,856 | 28, 2,486 and none |

**The simulator** played 25,000 fresh seeds, and not the 100,000 that were wanted. Only 1,000 were at 1fa244b4 and 1,000 at 96d6f808, and those passed. Three failed: [a gateway's panic](bugs/gap-in-a-run-crashes-a-gateway.md), which is fixed; [a mistake of the simulator's](bugs.md#a-simulated-carrier-refused-a-purchase-where-nothing-may-fail); and 20962533893502, which did not settle.
In that one another program changes, ten times a second, a row from which an approved effect follows. [The conditions](../docs/conditions.md#a-repeated-request) allow that.

| promises | verdict at 1fa244b4 and 96d6f808 |
| --- | --- |
| B1, B2, B6, B9 to B12, B14, R2, R3, D2 to D5, D7, D8, D14, D14a, D14i, D14k, D14p, D15, D17, D18, D31, D38 | held in the rushes, for records of PostgreSQL, keyed HTTP calls and the Go SDK |
| D13b, D14q, D14r, D14s, D38d, D44e, which are new; D25a for one database | held in the rushes |
| D14t, which is new | held for a listed synchronous standby that is killed or promoted. One that is asynchronous, behind or unlisted was not tried |
| D14e, D14j | held in the shipments: the first at d2f2b0be, and the second at 1fa244b4 |
| B8, R1, D11, D14d, D25, D29, D54 | no wrong answer, but the outside check calls each broken at 1fa244b4, for the limits of time above |
| D52a, which is new | not tried |
| all others | not tried again, except as `upgrade` and `popular_failover` reach them. Their verdicts are below |

**Not tried,** for lack of time and cores: the outside check's other trials, which take 12 cores for an hour and a half; chains in Python and TypeScript under faults; a power loss in a rush;
a restore of Sluice, a release or an operator's word between a promise's two applies; decimals, drawn ids and connection limits; PostgreSQL 18; and B4.

## Earlier verdicts

Of 405 promises, 68 were broken, 317 held and 20 are not tried. A verdict is of the commit beside it. "Held" says only that this trial found no violation, and [a bug's script](bugs) may still break that promise.

| promise | verdict | at | how it was tried |
| --- | --- | --- | --- |
| B1 | broken | e5696c85 | idle-trigger-stalls-booked-checks, blind-put-of-an-unloadable-key-is-parked, put-outgrows-max-answer. It was broken at 79299325: two-booked-checks-wait-for-each-other. It was broken at ae0300e5: scripts in record/; recover_commits_an_aborted_workflow.py, recovery_hides_a_databases_loss.py; purchase_waits_behind_a_writes_backlog, purchase_waits_behind_anothers_mail: the charge stands and the purchase is parked; final states matched the model in every load run |
| B2 | broken | e5696c85 | retry-all-runs-an-aborted-commits-child, idle-trigger-stalls-booked-checks, join-hears-a-commit-that-was-taken-back. It was broken at 341ee262: generated-date-parks-a-read-back. It was broken at ae0300e5: scripts in record/; the same two scripts. Attempts to break the later fixes found give-up-fails-another-commits-child |
| B3 | held | ae0300e5 | a record of 28,395 workflows under 224 faults; load with Go and TypeScript workers under kills, pauses, cuts and restarts: effects on one key arrived in epoch order, and none without a commit |
| B4 | not tried |  | The host was short of CPU |
| B5 | held | e5696c85 | A later workflow and its mail waited for an open one that had declared the record as its scope, and got the later epoch |
| B6 | held | ae0300e5 | a record of 28,395 workflows under 224 faults; load with Go and TypeScript workers under kills, pauses, cuts and restarts: no effect stood without a commit |
| B7 | held | ae0300e5 | a record of 28,395 workflows under 224 faults; load/stalls.py: a SIGSTOPped worker's scope was free in 3.0 s; runs with paused and killed workers drained |
| B8 | broken | e5696c85 | rest-uses-up-a-readers-deadline; three slow workflows did commit beside eight quick ones on an embedded record, with no abort. Attempts to break the later fixes found audit-lines-undo-each-others-workflows |
| B9 | held | ae0300e5 | a record of 28,395 workflows under 224 faults; load with Go and TypeScript workers under kills, pauses, cuts and restarts, with lost and late answers: each committed effect stood once |
| B10 | broken | e5696c85 | join-hears-a-commit-that-was-taken-back, withheld-submission-is-not-found, taken-back-id-is-said-to-have-committed, give-up-in-bulk-strands-a-later-commit. It was broken at ae0300e5: recover_commits_an_aborted_workflow.py |
| B11 | broken | e5696c85 | vercel-drops-a-tools-declared-repeat, reopening-by-sql-is-dropped, blind-put-of-an-unloadable-key-is-parked, put-outgrows-max-answer. It was broken at 79299325: store-backlog-starts-over-after-each-503. An earlier tester's checker found no violation in 1,631 workflows on two databases under kills, pauses and cuts. It was broken at 341ee262: mcp_ping_starves_its_call; Eight runs of random workflows on two databases, 37,000 in all, five of them under kills, pauses, cuts and failovers, replayed by a checker. It was broken at ae0300e5: scripts in record/; the two purchase_waits scripts: a committed purchase is parked though its venue is healthy; exactly once held in every load run |
| B12 | broken | e5696c85 | join-hears-a-commit-that-was-taken-back, retry-all-runs-an-aborted-commits-child, taken-back-id-is-said-to-have-committed, give-up-in-bulk-strands-a-later-commit, undo-overwrites-a-statement-without-resources. It was broken at ae0300e5: sdk_refusal_disowns_a_booking.py: a booking stands after the abort, with nothing parked; recover_commits_an_aborted_workflow.py. In a later build it held: after a recovery and a give-up, retry-all, resend and a retry of its mail sent nothing of the aborted commit |
| B13 | held | ae0300e5 | a record of 28,395 workflows under 224 faults; only as far as a record shows it: order of effects by epoch under load, and a scope in load/stalls.py |
| B14 | broken | e5696c85 | subscription-escapes-the-guard, statement-overtakes-its-workflows-insert, kept-read-ends-before-its-writes, function-drops-a-delete-before-a-set, second-drain-misses-the-booking, undo-overwrites-a-statement-without-resources. It was broken at 79299325: put-trigger-overwrites-a-snapshots-read. It was broken at 341ee262: snapshot-guard-misses-a-cascade, another-tables-row-clears-a-snapshot, snapshot-put-revives-a-deleted-row, read-back-splits-a-row-from-itself. It was broken at ae0300e5: scripts in record/; late_copy_of_a_call_loses_an_update.py and mcp_repair_forgets_a_failed_read.py; it held under load/run.py |
| B15 | held | ae0300e5 | load/stalls.py: SIGSTOP of a Python worker, freed in 3.0 s, once |
| B16 | held | ae0300e5 | load/stalls.py: with both followers stopped, no outcome and no mail in 5 s, once |
| B17 | held | 79299325 | Its rules in internal/lab/outside had no violation in one run of 24 trials (seed 664322) |
| R1 | broken | e5696c85 | serializable-drain-never-ends |
| R2 | held | ae0300e5 | a record of 28,395 workflows under 224 faults; one replica at a time came back with an old log, an old checkpoint or an empty disk, under that load; runs c and q: replicas came back with empty and old disks, and caught up |
| R3 | broken | 79299325 | base-backup-exempts-a-standby. It was broken at ae0300e5: recovery_hides_a_databases_loss.py |
| D1 | held | 341ee262 | Eight runs of random workflows on two databases, 37,000 in all, five of them under kills, pauses, cuts and failovers, replayed by a checker |
| D2 | held | 79299325 | An earlier tester's checker found no violation in 1,631 workflows on two databases under kills, pauses and cuts. It was broken at ae0300e5: raised_outcome_memory_forgets_early.py |
| D3 | broken | e5696c85 | join-hears-a-commit-that-was-taken-back. It was broken at ae0300e5: added_home_revives_an_expired_outcome.py, recover_commits_an_aborted_workflow.py |
| D4 | held | 341ee262 | Eight runs of random workflows on two databases, 37,000 in all, five of them under kills, pauses, cuts and failovers, replayed by a checker. It was broken at ae0300e5: damaged_members_file_stops_a_replica.py; it held for a damaged log, tables, options and marker, and for failing writes |
| D5 | broken | ae0300e5 | scripts in record/ |
| D5a | held | 341ee262 | a key was a UUID and the same in a resend, and a short one had 25 characters; no upgrade was tried |
| D6 | held | ae0300e5 | load/run.py: keyless HTTP/2 calls (GOAWAY, REFUSED_STREAM) and mails at most once, and missing only where something was parked |
| D7 | held | 79299325 | An earlier tester's checker found no violation in 1,631 workflows on two databases under kills, pauses and cuts |
| D8 | held | 341ee262 | Eight runs of random workflows on two databases, 37,000 in all, five of them under kills, pauses, cuts and failovers, replayed by a checker. It was broken at ae0300e5: undo_is_refused_by_its_calls_validator.py, and sdk_refusal_disowns_a_booking.py --reversible |
| D9 | held | ae0300e5 | a record of 28,395 workflows under 224 faults; load/run.py: each mail had its own workflow's result; an MCP "Session not found" on a resumed stream was not taken for a refusal; mails that quote deciding calls, purchases and hosted calls got those results |
| D10 | broken | ae0300e5 | restored_decider_lists_a_key_never_sent.py |
| D10a | held | 79299325 | Its rules in internal/lab/outside had no violation in one run of 24 trials (seed 664322) |
| D11 | broken | 79299325 | store-backlog-starts-over-after-each-503. Attempts to break the later fixes found old-429-skips-a-sessions-ping |
| D11a | broken | ae0300e5 | keyed_rate_misses_loads: twice a key's rate; rates with no key held in runs c and d |
| D11b | held | ae0300e5 | run e: spells of 429 parked nothing; the slowing was not measured |
| D11c | held | 79299325 | Its rules in internal/lab/outside had no violation in one run of 24 trials (seed 664322) |
| D11d | held | ae0300e5 | load/run.py: the OAuth token was revoked every 7 s, over HTTP/2 behind a CONNECT proxy |
| D12 | held | 79299325 | An earlier tester's checker found no violation in 1,631 workflows on two databases under kills, pauses and cuts |
| D13 | broken | ae0300e5 | the two purchase_waits scripts: a commit whose purchase gets no turn in the hold's lifetime; no purchase reached an expired hold in run k |
| D13a | held | 79299325 | Its rules in internal/lab/outside had no violation in one run of 24 trials (seed 664322) |
| D14 | broken | 341ee262 | batch-delete-never-gets-its-lock |
| D14a | held | 341ee262 | Eight runs of random workflows on two databases, 37,000 in all, five of them under kills, pauses, cuts and failovers, replayed by a checker |
| D14b | held | 341ee262 | One database was killed, and a joint workflow then waited; three on the other committed at once. No commit was in doubt |
| D14c | held | 341ee262 | Eight runs of random workflows on two databases, 37,000 in all, five of them under kills, pauses, cuts and failovers, replayed by a checker |
| D14d | broken | 341ee262 | restart-makes-a-standby-a-rival; four failovers held with the default privileges |
| D14e | broken | e5696c85 | kept-read-stops-a-replay. It was broken at 79299325: new-url-forgets-a-former-name, second-service-takes-a-renamed-history. It was broken at 341ee262: renamed-database-hides-a-loss, joint-commit-spoils-a-restore, old-backup-hides-a-databases-loss, replay-moves-now. It was broken at ae0300e5: scripts in record/; recovery_hides_a_databases_loss.py |
| D14f | held | ae0300e5 | run p, with 560 workflows open at once: each answer was the serial one; triggers' order was not checked |
| D14g | held | 341ee262 | A row that stayed locked gave a retryable error that named it, after retry_timeout |
| D14h | held | 341ee262 | tools check refused PgBouncer in transaction and statement mode, and accepted session mode; no gateway was started on it |
| D14i | broken | e5696c85 | idle-trigger-stalls-booked-checks. It was broken at 79299325: two-booked-checks-wait-for-each-other. It was broken at ae0300e5: scripts in record/ |
| D14j | held | 341ee262 | Taking held units, DELETE, a change of key, TRUNCATE and deleting a parent were all refused during a promise |
| D14k | broken | e5696c85 | idle-trigger-stalls-booked-checks, subscription-escapes-the-guard, kept-read-ends-before-its-writes, serializable-drain-never-ends, second-drain-misses-the-booking. It was broken at ae0300e5: scripts in record/ |
| D14l | broken | 341ee262 | restore-frees-a-promised-row, restored-promise-cannot-be-settled (judged by the present guide, under which a restore keeps the rows reserved); A promise in doubt on two databases was parked, kept its units through restarts of a gateway and a database, and give-up released them. No restore |
| D14m | held | 341ee262 | With the standby paused and its waits cancelled for 3 s, no commit, mail or snapshot came until it resumed |
| D14n | held | 341ee262 | 30 workflows set a role, settings, a cursor and a temporary table; 30 concurrent ones saw none |
| D14p | held | 79299325 | Its rules in internal/lab/outside had no violation in one run of 24 trials (seed 664322) |
| D15 | broken | 341ee262 | commit-before-a-restores-triggers |
| D16 | held | ae0300e5 | a record of 28,395 workflows under 224 faults; another program's adds beside read-and-put, on the HTTP store (b, c) and PostgreSQL (q) |
| D17 | broken | e5696c85 | subscription-escapes-the-guard, kept-read-ends-before-its-writes. It was broken at 341ee262: lateral-values-miss-their-workflows-write. It was broken at ae0300e5: scripts in record/ |
| D17a | broken | ae0300e5 | mcp_repair_forgets_a_failed_read.py, over MCP and with --http |
| D17b | held | 79299325 | Its rules in internal/lab/outside had no violation in one run of 24 trials (seed 664322) |
| D18 | held | 79299325 | An earlier tester's checker found no violation in 1,631 workflows on two databases under kills, pauses and cuts |
| D19 | held | ae0300e5 | a record of 28,395 workflows under 224 faults; debits, credits and balances on a ledger replayed in epoch order |
| D19a | held | ae0300e5 | a record of 28,395 workflows under 224 faults |
| D20 | held | 79299325 | An earlier tester's checker found no violation in 1,631 workflows on two databases under kills, pauses and cuts. It was broken at ae0300e5: scripts in record/; decline_on_an_old_verdicts_value; the load's declines each saw one moment |
| D21 | held | ae0300e5 | load/stalls.py: a scope went before a later writer through the loss of the leader and its gateway |
| D22 | held | 341ee262 | Eight runs of random workflows on two databases, 37,000 in all, five of them under kills, pauses, cuts and failovers, replayed by a checker |
| D23 | held | ae0300e5 | a record of 28,395 workflows under 224 faults; run q: transactional functions that raise left no write, in Python |
| D24 | held | ae0300e5 | a record of 28,395 workflows under 224 faults |
| D24a | held | 79299325 | Its rules in internal/lab/outside had no violation in one run of 24 trials (seed 664322) |
| D25 | held | e5696c85 | A blind write passed a queued reader at once, and two attempts that read two records in opposite orders had no deadlock |
| D25a | held | 79299325 | An earlier tester's checker found no violation in 1,631 workflows on two databases under kills, pauses and cuts. It was broken at 341ee262: snapshot-of-a-replaced-function; it held under load and faults. It was broken at ae0300e5: scripts in record/ |
| D25b | broken | 341ee262 | snapshot-put-revives-a-deleted-row, where the snapshot read the record by SQL |
| D26 | held | ae0300e5 | load/stalls.py: the woken worker got an error and sent no mail |
| D27 | held | ae0300e5 | load/stalls.py: leader and gateway killed together; one run, one commit |
| D27a | held | 79299325 | Its rules in internal/lab/outside had no violation in one run of 24 trials (seed 664322) |
| D28 | held | ae0300e5 | load/stalls.py: a dead HTTP caller blocked for 20.1 s with idle = 20 s |
| D29 | broken | e5696c85 | rest-uses-up-a-readers-deadline. It was broken at 79299325: two-booked-checks-wait-for-each-other. It was broken at 341ee262: booked-check-starves-behind-readers. It was broken at ae0300e5: scripts in record/; review_repeats_a_stale_runs_read, review_rehearses_a_stale_runs_write, rush_under_a_rate_churns_holds |
| D29a | held | 341ee262 | A writer committed in 0.1 s beside 20 slow snapshots |
| D29b | broken | e5696c85 | rest-uses-up-a-readers-deadline; the share of a tenth could not be measured on this host |
| D30 | broken | ae0300e5 | arguably: in run d an overload of a rate refused no new work, and 122 of 195 begun workflows failed, nearly all at their deadline |
| D30a | held | 79299325 | Its rules in internal/lab/outside had no violation in one run of 24 trials (seed 664322) |
| D31 | held | 79299325 | An earlier tester's checker found no violation in 1,631 workflows on two databases under kills, pauses and cuts |
| D32 | held | ae0300e5 | TypeScript only: an overlap, an unmarked repeat and an unawaited call each aborted |
| D32a | held | ae0300e5 | TypeScript: copies are read-only, and a nested member that the schema drops is refused; see D33 for values inside a named member |
| D32b | broken | 79299325 | deposit-through-the-state-is-made-twice |
| D32c | held | ae0300e5 | TypeScript: app.run inside a workflow was refused |
| D33 | broken | ae0300e5 | go_any_rounds_some_ids.py and typescript_append_alters_other_elements.py |
| D34 | held | ae0300e5 | a wrong count was refused, and a quarter of the load's numbered calls were repeated with no double change; a late copy of a read breaks B14 |
| D35 | held | 79299325 | Its rules in internal/lab/outside had no violation in one run of 24 trials (seed 664322) |
| D35a | held | 341ee262 | three Python adapters raised without the required tool, and wrote nothing |
| D35b | held | 79299325 | Its rules in internal/lab/outside had no violation in one run of 24 trials (seed 664322) |
| D36 | broken | 341ee262 | second_try_erases_the_winners_text |
| D37 | held | ae0300e5 | load/run.py: commits, stale commits and aborts over stdio under faults; no wrong manifest or second server was tried |
| D38 | broken | ae0300e5 | added_home_revives_an_expired_outcome.py |
| D38a | held | 79299325 | Its rules in internal/lab/outside had no violation in one run of 24 trials (seed 664322) |
| D38b | held | 79299325 | Its rules in internal/lab/outside had no violation in one run of 24 trials (seed 664322) |
| D38c | held | 79299325 | Its rules in internal/lab/outside had no violation in one run of 24 trials (seed 664322) |
| D39 | held | ae0300e5 | a record of 28,395 workflows under 224 faults |
| D39a | held | 79299325 | Its rules in internal/lab/outside had no violation in one run of 24 trials (seed 664322) |
| D40 | held | ae0300e5 | a record of 28,395 workflows under 224 faults |
| D40a | held | 341ee262 | five shapes of outage with snapshots each made two charges in over 30 starts |
| D41 | held | ae0300e5 | a record of 28,395 workflows under 224 faults |
| D42 | held | 341ee262 | cancel failed a waiting child, and said of a committed join that it had committed; no race was tried |
| D43 | held | 341ee262 | in a Python repair, the step before the changed read was reused and those after it ran again |
| D44 | held | ae0300e5 | a record of 28,395 workflows under 224 faults |
| D44a | held | e5696c85 | After a spoiled yes on a record that was written every 50 ms, a second yes after 1.5 s committed |
| D44b | held | 79299325 | Its rules in internal/lab/outside had no violation in one run of 24 trials (seed 664322) |
| D44c | held | e5696c85 | With idle = 3 s, a repeated request on a resting record that nobody wanted was shown after 1.1 s |
| D44d | held | 79299325 | Its rules in internal/lab/outside had no violation in one run of 24 trials (seed 664322) |
| D45 | held | e5696c85 | A rival committed in 0.1 s past a waiting workflow's record and reversible call, and the request survived a kill of all nodes |
| D45m | held | 341ee262 | ticks each second while each node was killed; no mail came twice |
| D45n | held | 341ee262 | no run started before its tick; clocks were not stepped |
| D45o | held | 341ee262 | a schedule ticked on after killed nodes and a restore |
| D45p | held | 341ee262 | each tick up to the restore was parked; see done-is-refused-for-a-restored-tick |
| D45q | held | 341ee262 | concurrency = 1 with scheduled and manual runs while nodes were killed |
| D45r | held | e5696c85 | Under concurrency = 1, paused, failed, raising and unapproved workflows kept no place, and a low one ran 27th among 50 high ones |
| D45s | held | 341ee262 | a key with one workflow went after one turn of a key with 60 at its priority |
| D45a | held | 341ee262 | about 1,450 stages and children each committed once, through an upgrade, moves, kills and pauses |
| D45b | held | 341ee262 | signals raced timeouts under those loads: each stage saw its value just if it was ACCEPTED, and 35 were LATE |
| D45c | held | 341ee262 | after two restores and retries, stages with a timeout of 50 s, a day or none did not run early |
| D45d | broken | ae0300e5 | resend_sends_what_a_stage_gave_up.py |
| D45e | broken | e5696c85 | join-hears-a-commit-that-was-taken-back. It was broken at 341ee262: kept-call-hides-a-restores-doubt. It was broken at ae0300e5: cancel_after_a_restore_lies_to_a_join.py (arguable: see N129) |
| D45f | broken | 341ee262 | retry-all-drops-an-unread-refusal, cancel-drops-an-unread-refusal |
| D45g | held | 341ee262 | no stage ran after one or two restores until it was retried, and each took its signal, also from a backup of 0.3.0 with a home |
| D46 | broken | ae0300e5 | sdk_refusal_disowns_a_booking.py: a keyed call that took effect counts as refused; it held under load with workers killed and paused |
| D47 | held | ae0300e5 | run n: keyless functions under SIGTERM of workers and nodes ran once; no SIGKILL |
| D48 | held | e5696c85 | A function was callable once its worker started, a changed contract was refused, and an undo ran in version 1 beside version 2. It was broken at ae0300e5: declared_function_meets_commuting_tool; versions were not tried |
| D49 | broken | ae0300e5 | added_home_revives_an_expired_outcome.py |
| D50 | held | 341ee262 | a home restored from an older backup stopped, and a Begin failed |
| D51 | held | ae0300e5 | quiet backups, with a home and without, had the commits from before them |
| D52 | broken | ae0300e5 | retry_after_a_restore_reuses_a_key.py |
| D53 | held | ae0300e5 | two empty replicas waited; a running gateway stopped a group whose three disks were put back |
| D54 | held | 341ee262 | one rolling upgrade from each of 0.2.0 (1,349 workflows) and 0.3.0 (1,111, with promises over two databases and stages), with a home, nodes put back and emptied disks |
| D55 | held | ae0300e5 | approval was added while a workflow was open, and its commit then waited for a yes |
| D56 | held | ae0300e5 | a second retry, recover beside a live replica, another cluster's name, and a second edit of one version were refused |
| D57 | held | 79299325 | Its rules in internal/lab/outside had no violation in one run of 24 trials (seed 664322), on a build with an injected panic |
| D58 | held | 79299325 | Its rules in internal/lab/outside had no violation in one run of 24 trials (seed 664322) |
| D59 | held | ae0300e5 | a worker could not use another tool, nor read or abort another name's workflow, and got 401 once removed (but see N230) |
| D59a | held | 341ee262 | a signaller could not submit or signal outside its pattern, and another name's signal did not reach the stage |
| D60 | held | 79299325 | Its rules in internal/lab/outside had no violation in one run of 24 trials (seed 664322) |
| D61 | held | ae0300e5 | paging matched the commits after damage and homes' recoveries, and redact_text held at 200 cut lengths |
| D62 | broken | ae0300e5 | why_misses_an_effect_with_two_homes.py |
| N1 | not tried |  | Its tester did not reach it |
| N2 | broken | 79299325 | delete-fails-for-an-unrelated-get. It was broken at 341ee262: the programs in the documents and examples are unchanged since 0.3.0, and the tests of the tutorial, four quick starts and the Python and TypeScript guides pass; python.md was not run; woke-cannot-be-pickled |
| N3 | held | e5696c85 | Clusters of 0.2.0 and 0.3.0 with PostgreSQL were upgraded under load with kills and a step back, and every outcome, row, embedded record, parked effect and delayed submission was compared. It was broken at 341ee262: old-backup-hides-a-databases-loss; disks of both releases, and 17 submissions in a backup of 0.3.0, opened whole |
| N4 | held | 341ee262 | the upgrade from 0.2.0 under load reached level 5 with nothing lost or repeated |
| N5 | held | e5696c85 | On 0.2.0's data under the new binary, stages, signals, schedules and limits were refused, on_failure did not run, and only branch 0 ran |
| N6 | held | e5696c85 | At level 3 the new Python SDK ran a workflow that raised twice until it committed |
| N7 | not tried |  | Its tester did not reach it |
| N8 | held | e5696c85 | A string for a jsonb parameter was an object before the finish, refused after it, and a string after --keep-strings; the cast worked throughout |
| N9 | not tried |  | Its tester did not reach it |
| N10 | held | 341ee262 | Python: a function's tx that was used after its return aborted the workflow, though the error was caught |
| N11 | held | ae0300e5 | TypeScript: an overlap under Promise.allSettled aborted |
| N12 | held | 341ee262 | Python: two sleeps overlapped, the results were in order, and the first function's error was raised |
| N13 | broken | e5696c85 | branches-swap-a-pure-steps-results |
| N14 | held | e5696c85 | A submitted workflow that rivals made stale five times had the same input in all six runs; the limit of eight was not tried |
| N15 | held | 341ee262 | Python refused both writes |
| N16 | held | 341ee262 | Python refused a record with a field's name in place of its alias |
| N17 | held | e5696c85 | In Python a step returned a copy, recorded no error, and was refused after the start |
| N18 | broken | e5696c85 | vercel-drops-a-tools-declared-repeat, reopening-by-sql-is-dropped. It was broken at 341ee262: patch_to_a_default_is_taken_for_a_repeat; 1 was 1.0, and reads and puts were made again. In a later build it held: four respelled repeats of a call and open, shut, open went through the three Python adapters with a scripted model, and each repeat was made once |
| N19 | held | e5696c85 | Four of the eight programs were run in Python, and did what the table says |
| N20 | held | 341ee262 | Python ran a function that raised a retryable error five times |
| N21 | held | e5696c85 | A new attempt's reversible call waited for a stuck undo, and followed it |
| N22 | held | e5696c85 | Seven endings were provoked, five of submitted workflows, and each was failed, parked or refused as the tables say |
| N23 | held | 341ee262 | Python went on after a refusal, and a caught abort still aborted |
| N24 | held | ae0300e5 | a record of 28,395 workflows under 224 faults |
| N25 | held | e5696c85 | After an UnknownOutcomeError with all replicas paused, the same id committed, with one standing call and one mail |
| N26 | held | 341ee262 | Python: each of timeout and give_up_after ended a slow run with DEADLINE |
| N27 | held | ae0300e5 | a record of 28,395 workflows under 224 faults |
| N28 | held | 341ee262 | after a repair, only the committing run's function was called |
| N29 | held | 79299325 | In Python, a committed id was run again: with begin_first the function did not start, and in 20 runs without it no call reached the service (none was seen to start ahead) |
| N30 | held | e5696c85 | A take that followed its check was repaired to a refusal after a rival's take, and no mail left |
| N31 | held | 341ee262 | tx.id was right in a direct and a submitted Python workflow |
| N32 | held | e5696c85 | With two clusters' gateways listed, a Python client kept to the named one or the first one, also after its gateway was killed, and a wrong header got 403 |
| N33 | held | 341ee262 | 400 increments from four Python threads gave 400, through a proxy that cut every 0.15 s |
| N34 | held | ae0300e5 | a local gateway was paused for 5 s: 40 workflows mailed once each, the slowest in 1.1 s |
| N35 | held | 341ee262 | a workflow that slept for 7 s committed in its first attempt |
| N36 | broken | 79299325 | overdue-workflows-exceed-their-slots. Attempts to break the later fixes found after-commit-keeps-its-childs-slot |
| N37 | held | 79299325 | A worker whose workflow's body was only ... submitted beside a real worker and all results came, and a configured tool's default of None did not reach the service |
| N38 | held | 341ee262 | a sleeping coroutine was cancelled at its timeout, and a plain function failed after its sleep |
| N39 | broken | e5696c85 | renamed-field-of-a-step-is-zero. Attempts to break the later fixes found providers-dict-fails-its-step |
| N40 | held | 341ee262 | an unfrozen class, an append to a record's list and an update of a missing record each raised as stated |
| N41 | held | 341ee262 | unset fields stayed unset in an argument, an input and a step's result, and an input could have the member id |
| N42 | held | 341ee262 | the same arguments were a repeat, and others ID_REUSED |
| N43 | not tried |  | Its tester did not reach it |
| N44 | held | ae0300e5 | TypeScript: an unhandled failed call aborted the attempt (only this clause) |
| N45 | broken | ae0300e5 | typescript_append_alters_other_elements.py --result: a Date in a direct run's result; Map, Set, NaN, a class and undefined were refused |
| N46 | not tried |  | Its tester did not reach it |
| N47 | broken | e5696c85 | renamed-field-of-a-step-is-zero, go-schema-is-not-its-json. It was broken at ae0300e5: go_any_rounds_some_ids.py. Attempts to break the later fixes found go-enum-fails-its-schema |
| N48 | broken | e5696c85 | go-schema-is-not-its-json |
| N49 | held | 341ee262 | in three Python adapters a repair asked only the two turns after the changed read; no crash was tried |
| N50 | held | 341ee262 | three Python adapters raised on calls or an answer that were cut short, and on an answer with no reason |
| N51 | held | 341ee262 | in three Python adapters the charge was undone and nothing was written |
| N52 | held | 341ee262 | in three Python adapters the agent went on after a refusal, and another exception ended it |
| N53 | not tried |  | Its tester did not reach it |
| N54 | held | 341ee262 | a second agent's charge aborted the workflow in three Python adapters |
| N55 | not tried |  | Its tester did not reach it |
| N56 | held | 341ee262 | three Python adapters got through 429, 500, 408, 503 and 429 with Retry-After |
| N57 | held | 341ee262 | three Python adapters paused with a question when submitted, and raised in a direct run |
| N58 | held | 341ee262 | in three Python adapters true ran the call, 1 denied it, and a string reached the model |
| N59 | held | 341ee262 | an after_commit that raised gave CommittedError; checkpointers and sessions were not tried |
| N60 | not tried |  | Its tester did not reach it |
| N61 | held | 341ee262 | conversation_id and error_handlers were refused; the other two were not tried |
| N62 | not tried |  | Its tester did not reach it |
| N63 | held | 341ee262 | an error in onFinish or onStepFinish ended the workflow with nothing written |
| N64 | held | 341ee262 | workflows committed over stdio in revision 2025-06-18, and over HTTP in 2026-07-28 |
| N65 | held | 341ee262 | every status but unknown was produced as described, and the workflow stayed open after refused, failed and mismatch |
| N66 | held | ae0300e5 | load/run.py: a scripted model followed stale commits, and nothing happened twice |
| N67 | held | 341ee262 | a commit that needed approval said waiting, and an abort then sent nothing |
| N68 | held | 341ee262 | of 14 tools only commit was marked destructive |
| N69 | broken | 79299325 | mcp-handle-takes-an-arguments-name |
| N70 | broken | 79299325 | mcp-offers-a-schema-that-nothing-fits |
| N71 | held | 79299325 | Over HTTP, 64 tokens opened workflows and the 65th got a 503 until others closed; another token, even of the same name, could not abort a handle |
| N72 | broken | ae0300e5 | mcp_cancelled_call_leaves_it_open.py |
| N73 | held | 341ee262 | a charge and a commit that were sent twice took effect once |
| N74 | broken | e5696c85 | function-reorders-its-writes. What held: about 2,200 random programs of record operations in the three SDKs, with a rival, on the embedded store and PostgreSQL, over half of them while connections were cut, matched a model. It was broken at ae0300e5: scripts in record/ |
| N75 | held | 341ee262 | the gateway refused four bad keys and a null value |
| N76 | held | e5696c85 | A counter in sluice dev with no configuration went on from .sluice/ after a SIGTERM and after a SIGKILL |
| N77 | held | ae0300e5 | a record of 28,395 workflows under 224 faults |
| N78 | held | 79299325 | An index was added to 6,000 embedded records while others swapped values, and 20 searches all found the right count |
| N79 | held | ae0300e5 | a record of 28,395 workflows under 224 faults |
| N80 | held | 79299325 | Workers that declared a collection without its index or approval removed neither, though one could shorten the approval to a second |
| N81 | held | 79299325 | The file's index and a worker's both worked, and the file's approval = false beat the worker's approval |
| N82 | held | 79299325 | A put with a wrong, null or off-by-one 64-bit expect was refused, and one that spelled the value otherwise wrote |
| N83 | held | 79299325 | 100 records with nested lists were renamed beside 100 updates with nothing lost, and a conflicting record was listed and left |
| N84 | broken | e5696c85 | function-reorders-its-writes, function-drops-a-delete-before-a-set. Attempts to break the later fixes found function-drops-a-put-before-a-delete and function-drops-a-put-before-a-unique-one, on a fix that had not landed |
| N85 | held | e5696c85 | config apply refused a move of embedded records to PostgreSQL, the way back, and a move to another database by service and by URL |
| N86 | held | e5696c85 | A search after a statement was INVALID, and a trigger's change of a later search or of a record that was then overwritten was refused; a search in the writing function itself committed without the trigger's row, as the protocol says |
| N87 | held | 341ee262 | a key of 513 bytes, a value of 66,000 and a 257th call were refused, as was a snapshot of over 4 MiB |
| N88 | held | 79299325 | Five workflows read, thought and overwrote one queued record, and the step ran five times |
| N89 | held | ae0300e5 | a record of 28,395 workflows under 224 faults |
| N90 | broken | e5696c85 | write-before-a-snapshot-fails. Attempts to break the later fixes found cast-hides-a-functions-overwrite, upsert-trigger-overwrites-a-snapshots-read |
| N91 | broken | e5696c85 | snapshot-tool-misses-its-workflows-insert |
| N92 | held | 341ee262 | 20 slow snapshots had 8 open transactions, with 16 connections |
| N93 | held | 341ee262 | Retry ran the function again, a refusal reached the workflow, and a refused undo was parked |
| N94 | broken | ae0300e5 | undo_is_refused_by_its_calls_validator.py: the undo is not given its call's arguments |
| N95 | held | 341ee262 | an irreversible function was refused without each of its refusal, dedupe and resources |
| N96 | broken | ae0300e5 | sdk_refusal_disowns_a_booking.py: the workflow aborts on a refusal that the function never gave |
| N97 | held | e5696c85 | A keyed function that raised three times aborted its workflow, was run again under its key until it returned, and was undone; the half hour was not waited for |
| N98 | held | 341ee262 | reads saw all of eight slow held calls that had just committed |
| N99 | broken | e5696c85 | statement-overtakes-its-workflows-insert. Attempts to break the later fixes found audit-line-fails-a-reversible-statement |
| N100 | held | 79299325 | A second worker changed code, description, repeat, undo_leaves_trace and may_refuse beside an open workflow, version 2 ran beside them, and a changed timeout was refused |
| N101 | held | 341ee262 | config functions listed the declarations, and forget refused one that was offered |
| N102 | held | 341ee262 | stop returned after a running held call had finished |
| N103 | held | e5696c85 | A result of 256 KiB and 256 resources were taken and one more was refused, as were 3 MiB of declarations, 4,097 collections and 8,193 functions |
| N104 | held | 341ee262 | NOT_FOUND for an unknown name, and ID_REUSED for another name |
| N105 | held | 79299325 | A submitted workflow's result was read by id from another App through another gateway, and over HTTP |
| N106 | held | 79299325 | status with a wait of 30 s returned 0.2 s after the start of a workflow that paused; parking and ending were not timed |
| N107 | broken | e5696c85 | renamed-field-of-a-step-is-zero. Attempts to break the later fixes found moved-field-of-a-step-is-zero |
| N108 | held | 79299325 | A paused workflow freed a worker's only slot, and asked again when its question had changed |
| N109 | held | e5696c85 | A paused workflow's call stood until a rival needed its resource, and was then undone and made again after the answer; the day was not waited for |
| N110 | held | 79299325 | A workflow that always raised was tried at 0, 1, 11 and 111 s, was undone four times, and result raised ParkedError |
| N111 | broken | 341ee262 | second-snapshot-keeps-a-caught-obstacle |
| N112 | held | 341ee262 | retry and retry-all ran parked workflows, and a worker's retry was refused |
| N113 | held | 79299325 | The list showed paused, parked, sleeping and workerless submissions with their last errors, and --awake left out the sleeper |
| N114 | broken | 79299325 | abort-misses-a-submission |
| N115 | held | e5696c85 | Workers of two token names offered one workflow name and each ran only its own; a narrow token could neither offer nor submit it |
| N116 | held | e5696c85 | In part: four workers offered 4,096 workflow names under one token (a 4,097th was accepted too, after they had stopped); a million active submissions were not tried |
| N117 | not tried |  | 20,000 sleepers each started once, but three starved cores say nothing of the rate |
| N118 | held | e5696c85 | A denial gave DENIED, silence past the shorter of two approvals parked the submission, and a preview of 300 kB was refused for its size |
| N119 | held | e5696c85 | A purchase whose hold alone needs approval asked for it, and committed after a wait of twice runtime.timeout |
| N120 | held | e5696c85 | A changed effect was put to the person again, and four spoiled yeses aborted the attempt; six quick ones during a record's rest did not, as protocol/approvals.md says |
| N121 | held | 341ee262 | a wrong digest and a contrary answer failed, and a repeat changed nothing |
| N122 | held | 341ee262 | approve waited for the commit, and outcome named the approver |
| N123 | held | 341ee262 | stages of 0.3.0 ran after an upgrade and after a restore |
| N124 | held | 341ee262 | the order of members made no other value, and no accepted signal was lost under faults |
| N125 | held | 341ee262 | a signal to an ended plain workflow was LATE, and the status counted a waiting signal |
| N126 | held | 79299325 | With a stage after EFFECTS a refused call was FAILED, a purchase after it was DROPPED, its hold was undone, and the parent's record stood |
| N127 | held | 341ee262 | the stage saw PENDING, and the later refusal was parked |
| N128 | held | 341ee262 | the handler ran once, with the input and the reason |
| N129 | held | 341ee262 | a join saw a cancelled child as FAILED, and its handler did not run |
| N130 | held | 341ee262 | a second parent with a used join's id was parked |
| N131 | held | e5696c85 | A signal of 16 KiB and a join of 255 were taken, one more of each was refused, and results of 20,000 bytes were marked too_large; the 4 MiB in all was not reached |
| N132 | held | 341ee262 | ids named their ticks, and six expressions had the right next run; only UTC |
| N133 | held | 79299325 | A schedule ticked every 2 s for a 5 s job with concurrency 1: one run waited and the other ticks were counted as skipped; no outage was tried |
| N134 | held | 79299325 | With made-up zones whose clocks changed by ten seconds, a skipped time ran once and later, a repeated one once, and an hourly one twice |
| N135 | held | 341ee262 | it showed each schedule's next run; the last run was not checked |
| N136 | held | 341ee262 | 60 of each priority on one slot ran in about that ratio |
| N137 | held | 79299325 | A token without --high-priority was refused the priority high, and one with it was not; keys of different tokens were not compared |
| N138 | held | 79299325 | A child showed its parent's key and priority, and a second Submit with others changed neither |
| N139 | held | e5696c85 | A key of 256 bytes was taken and one of 257 refused, and the submission after 100,000 due ones was OVERLOADED while another key's was taken |
| N140 | held | 79299325 | config apply refused an unknown key, a bad name, a negative bound and two missing keys; defaults were not checked |
| N141 | held | 79299325 | Five calls that broke a schema in different ways failed, and the service saw no request |
| N142 | broken | ae0300e5 | import_misdrafts_two_operations.py (OpenAPI only) |
| N143 | held | 79299325 | tools check sent no POST, GET or DELETE to a stub, reported mistakes, and named the tools that can leave a workflow half done |
| N144 | held | 341ee262 | a 429 was asked again after its Retry-After of 1.5 s, a 422 was a refusal, and a 307 was not followed |
| N145 | held | 79299325 | With three gateways, two homes and concurrency 3, at most 2 of 40 deliveries were in flight; 160 effects with drain_rate 20 stayed within that rate plus the documented five seconds' burst |
| N146 | held | 341ee262 | a long answer failed a read, and its effect was sent once and not parked |
| N147 | held | 341ee262 | a GET said no-cache, an answer with Age was asked again, and an HTML 200 was not believed |
| N148 | held | 79299325 | A done of 404 with no body was refused, and a read failed on 403, 404, 405 and 410 and was refused on 422 |
| N149 | held | 341ee262 | a lost request was looked up one second after its deadline, and only then resent |
| N150 | held | 79299325 | A resend that got 400 after a 500 was parked, and an effect that got only 500s was parked in doubt with no request after its key_lifetime |
| N151 | held | 79299325 | With retry_for 16 s, three gateways and other traffic, a failing effect was parked after 27 to 30 s in four runs; with retry_for 3 s and only 9 s of other traffic it was not parked |
| N152 | held | 341ee262 | a second read under rate = 0.1 failed retryably and was not sent |
| N153 | held | ae0300e5 | load/run.py: renewal after a 401 only |
| N154 | held | ae0300e5 | load/run.py: ca_file and HTTPS_PROXY over HTTP/2; no client certificate |
| N155 | held | 341ee262 | an error had [secret], a result had the mark, and a call with the mark failed |
| N156 | held | 79299325 | Five owed effects were delivered after their tool was retired; the one new call was refused for the backlog, so that half was not shown |
| N157 | held | ae0300e5 | a record of 28,395 workflows under 224 faults |
| N158 | held | ae0300e5 | a record of 28,395 workflows under 224 faults |
| N159 | held | e5696c85 | After 429s that outlasted the holds, one purchase was made under a new hold, and one whose new holds were refused was parked with its mail unsent |
| N160 | held | e5696c85 | A purchase whose answers were lost was parked in doubt once a resend under a new hold was refused; while the venue granted new holds and answered nothing, it was still not parked after 90 s |
| N161 | held | ae0300e5 | a gathered batch of six writes, refused in part: four applied once, two parked, and calls on those two records failed |
| N162 | held | e5696c85 | After an outside write to an HTTP store, Sluice's write was parked, and a get and a put failed with EXTERNAL_WRITE |
| N163 | held | e5696c85 | A deciding store got all steps in one request, was asked again under the same key after a 500 and an unknown verdict, and its stale repaired and its refused aborted |
| N164 | held | 341ee262 | A second deciding call failed |
| N165 | held | e5696c85 | A negative debit and a credit below its fee were refused, and after an outside entry the status listed the account and a balance was asked for; a contradicted bound was not tried |
| N166 | held | ae0300e5 | empty, "..", a slash, a fraction, %2e%2e, ? and # in a path; an empty list in a query; a line break in a header |
| N167 | held | ae0300e5 | a 31-digit number kept its type, a missing value was left out, a list repeated its parameter |
| N168 | held | ae0300e5 | a foreign {{sluice: failed the call (only this clause) |
| N169 | held | ae0300e5 | a record of 28,395 workflows under 224 faults |
| N170 | held | ae0300e5 | a record of 28,395 workflows under 224 faults |
| N171 | held | ae0300e5 | a record of 28,395 workflows under 224 faults |
| N172 | held | 79299325 | A wrong type, a null and a missing column failed at the call; a put that would reset an existing row's column now fails, as today's docs say and unlike the promise's wording |
| N173 | held | 79299325 | tools check refused an unlogged table, a view, a parent, a foreign table, another collection's table, and COMMIT, SET and END |
| N174 | held | 341ee262 | 007 was refused for an integer key |
| N175 | held | 79299325 | A role that is no superuser ran 60 workflows at once with connections = 4 and two hosts, and at most 8 sessions were seen on the primary |
| N176 | held | 79299325 | While one workflow waited for another program's row lock, 60 others committed in 0.3 s |
| N177 | broken | ae0300e5 | scripts in record/ |
| N178 | held | 341ee262 | A writing statement failed beside a deciding call, and no transaction was open during a call |
| N179 | held | e5696c85 | tools check named the obstacle in each of ten tables, and said that a database with an asynchronous standby can lose commits |
| N180 | held | 341ee262 | config apply refused to change an open promise's collection |
| N181 | held | e5696c85 | With the old primary frozen and a proxy moved to the promoted standby, the next add committed in 1.3 s |
| N182 | held | e5696c85 | With the count in sluice_progress raised by hand, the next workflow was parked, a retry applied it once, and a new lane started |
| N183 | held | 341ee262 | mails with STARTTLS, a login and ca_file arrived whole, and one with a refused recipient was parked unsent |
| N184 | held | ae0300e5 | load/run.py: 451 was retried, and an interrupted send was parked in doubt |
| N185 | held | 341ee262 | a server on stdio saw only HOME, LANG, PATH and its env, and was started again after a kill |
| N186 | held | 341ee262 | a write's error and a result of an unknown type were parked in doubt, and a read's error failed its run |
| N187 | held | 341ee262 | structured content, a JSON text, a plain text and two texts each gave the stated result |
| N188 | held | 341ee262 | 28 methods answered an empty POST with JSON, or with an error's code and message |
| N189 | held | e5696c85 | A small WebSocket client written from the proto's comments ran a workflow, resumed it on another gateway, and took and committed a submitted one |
| N190 | held | ae0300e5 | an HTTP body of over 4 MiB got TOO_LARGE (only this clause) |
| N191 | held | e5696c85 | The old gateway's commit was turned away after a higher incarnation, and a release, a commit and an abort under an earlier grant changed nothing |
| N192 | held | 79299325 | Three refused registrations, one with a permitted function beside a forbidden one, left the configuration's version unchanged |
| N193 | held | 79299325 | A call and a resent commit were both SEALED while a commit awaited approval |
| N194 | held | ae0300e5 | over HTTP: DEADLINE after timeout_ms, and more than max_timeout was refused |
| N195 | held | e5696c85 | Each of the five bounds refused new work as OVERLOADED, with a message that says what is full; only that of max_kept_mib has the setting's name |
| N196 | held | e5696c85 | Ten ids that were refused at max_open got in in the order of their first refusals, although the later ones asked more often; submitted workflows were not tried |
| N197 | held | e5696c85 | 600 takes of a PostgreSQL row of 50 ended in 5 s with 50 sold, and after a burst of 200 overwrites of one row the next workflow took 0.1 s |
| N198 | held | e5696c85 | With claims at begin, six workflows of which the earlier were the slower appended to one record in the order of their starts |
| N199 | held | 79299325 | With two homes, history in pages of 7 equalled one page of 110, and parked effects paged one at a time; no list had over 1,000 |
| N200 | held | ae0300e5 | found was refused on a founded cluster |
| N201 | held | ae0300e5 | a gateway with another cluster's name was refused |
| N202 | held | ae0300e5 | sluice replica failed for an empty replica that waited for recover |
| N203 | held | 79299325 | With two of three nodes paused /ready gave 503 and /health 200, and /ready came back afterwards |
| N204 | held | 341ee262 | it refused a Begin, let an open workflow commit, and ended after --drain |
| N205 | held | e5696c85 | A gateway with 300 ms more to the replicas was named as sick within 3 s, and was ready again 5 s after the delay was taken away |
| N206 | held | e5696c85 | All 50 effects that were committed through a gateway with no route to their service arrived once |
| N207 | held | ae0300e5 | an empty replica at a new address joined through the @FILE, with no restart of the others |
| N208 | held | 341ee262 | homes add moved a home's three addresses under load, and homes said why one had stopped |
| N209 | held | 79299325 | From 0.2.0, upgrade finish named the old nodes and then a stopped replica, succeeded twice, and an old node then exited |
| N210 | held | ae0300e5 | the second edit of one copy was refused |
| N211 | held | ae0300e5 | a changed request was refused while its effect was parked |
| N212 | held | e5696c85 | An owed effect went to a new url with a new header within 2 s, and an open workflow whose call broke the new schema was repaired |
| N213 | held | ae0300e5 | a gateway with an unknown --config was refused |
| N214 | held | ae0300e5 | a password in a URL was refused |
| N215 | held | ae0300e5 | restores, with a home and without, kept outcomes, submissions and the configuration |
| N216 | broken | ae0300e5 | resend_sends_what_a_stage_gave_up.py, recovery_at_a_checkpoint_defeats_resend.py; it held for HTTP, a hosted function and a SQL statement |
| N217 | held | ae0300e5 | recover without --accept-loss only reported, and that disk then started as before |
| N218 | held | 79299325 | A home was recovered from one disk and all 20 commits' effects arrived once and in order; an outdated survivor of the orderer was refused |
| N219 | held | ae0300e5 | one of two lost disks came back, and the commit was there |
| N220 | not tried |  | It needs a patched build that fails an assertion |
| N221 | broken | ae0300e5 | retry_after_a_restore_reuses_a_key.py; it held with no restore |
| N222 | held | ae0300e5 | give-up of a call with a follower needed a flag, and --drop-followers dropped the mail |
| N223 | held | ae0300e5 | sluice resolved listed a retry and a give-up |
| N224 | broken | 341ee262 | kept-call-hides-a-restores-doubt, done-is-refused-for-a-restored-tick, restored-promise-cannot-be-settled. It was broken at ae0300e5: runbook_cannot_resolve_a_follower.py, restored_decider_lists_a_key_never_sent.py, resend_sends_what_a_stage_gave_up.py |
| N225 | held | ae0300e5 | seven methods with each of four roles, and a tool that a token lacks |
| N226 | held | 79299325 | A function outside --offers and a resource outside --resources were refused, and a permitted one registered |
| N227 | broken | 79299325 | narrow-token-cannot-find |
| N228 | held | e5696c85 | In part: a token's fourth open workflow and second client were refused while another token committed; its share of memory was not tried |
| N229 | held | ae0300e5 | an empty and an invalid file changed nothing, and an edited one was used |
| N230 | broken | ae0300e5 | removed_tokens_workflows_stay_open.py |
| N231 | held | ae0300e5 | an invalid certificate left the nodes serving, and a renewed one was taken with no restart |
| N232 | held | e5696c85 | With a limit of 256 files and 1,000 connections to each of two nodes, 150 large commits and a backup from each went through |
| N233 | held | e5696c85 | In part: status showed the leader, a backlog, its last 429 and its pause, and only the replicas with no leader; a learned rate was not seen |
| N234 | held | 79299325 | why followed a chain of four waits to a running workflow, and hot listed those resources |
| N235 | held | e5696c85 | In Chromium a viewer saw a parked effect, an approval and a submission and could settle none, and an operator settled all three |
| N236 | held | 79299325 | With two homes, history gave the expected counts by prefix, state and tool, newest first, and --since narrowed it |
| N237 | held | e5696c85 | In part: history show had both runs' calls and steps and the delivery of a workflow that was approved twice; that nobody waits for details was not measured |
| N238 | held | 79299325 | With a retention of 20 s, a workflow of 30 s before had no details; erasure and the size were not checked |
| N239 | held | 79299325 | Three gateways gave the same commits, aborts and parked effects, and each metric in alerts.yml had a description |
| N240 | held | 79299325 | Two sampled workflows' spans reached an OTLP stub without their arguments, except that a record's key shows in sluice.resource |
| N241 | held | ae0300e5 | Python's fixture, started a dozen times |
| N242 | held | ae0300e5 | a versioned reversible function and an SMTP tool were faked, and listed calls and undos |
| N243 | held | ae0300e5 | a fake's Retry was retried, and its ZeroDivisionError failed the test |
| N244 | broken | ae0300e5 | fixture_passes_with_an_unfaked_call.py |
| N245 | held | e5696c85 | The Python fixture refused a PostgreSQL url that is not loopback, and started once the test named it |
| N246 | held | ae0300e5 | settle waited for a submitted workflow and its twice-retried effect |
| N247 | held | ae0300e5 | skipping 21 days ran a weekly chain three more times |
| N248 | held | 79299325 | The tutorial's commands, with a wheel and outside the checkout, printed what is shown; no other page was run |
| N249 | held | 79299325 | sluice demo took 23 s on three cores, and its last line was the verdict |
| N250 | held | e5696c85 | In part: make docs built the site; make test was not run |
| N251 | held | e5696c85 | pip install from a Git URL gave the command with Go, and only the SDK without Go or with SLUICE_SDK_ONLY=1 |
| N252 | not tried |  | `make release` was still compiling after 28 minutes on a starved host, and was stopped |
| N253 | not tried |  | `make release` was still compiling after 28 minutes on a starved host, and was stopped |
| N254 | not tried |  | `make release` was still compiling after 28 minutes on a starved host, and was stopped |
| N255 | not tried |  | `make release` was still compiling after 28 minutes on a starved host, and was stopped |
| N256 | not tried |  | There was no Docker engine and no Kubernetes |
| N257 | not tried |  | There was no Kubernetes. `helm template` does show the anti-affinity and the disruption budgets |
| N258 | held | e5696c85 | In part: bench exited with 1 and kept its files when a replica was killed, and check passed a kept run and refused a damaged one; no promise was made to break |
| N259 | held | e5696c85 | In part: one seed gave the same arrivals and outcomes in four runs over three SDKs, with --durable, --tls, --homes, --gateways, --inventory and --details; fault targets were not compared |
| N260 | held | e5696c85 | In part: make outside with one trial printed a verdict for each promise and exited with 0; no violation was provoked |
| N261 | not tried |  | It needs an idle host of 32 cores |
| N262 | not tried |  | It needs an idle host of 32 cores |

## After the last fix

The same rules ran once more on the code of 82cef556, with the seed 388753 and a minute of faults in each trial, on 24 otherwise idle cores. Whoever made the last fixes started this run.
`rush`, `rush_failover`, `lost_commits`, `shipments_lost_prepared` and `survivor` all passed: 88,508 workflows, 71 faults and no violation. No other trial ran on that commit.

Of 8,000 fresh seeds there, [one did not settle](bugs/approvals-alternate-for-ever.md). Another 10,000 had passed some fixes earlier. The 100,000 that were planned have not been run, and nor has an hour of the real day.
