# The outside check

[The check](../internal/lab/outside/README.md) holds what clients and services saw against [the list of promises](../internal/lab/outside/promises.md).
*Held* means that no rule found a violation in the runs that were made.

## The last whole run

It was made at bf3b078d, with the fresh seed 101903 and `--minutes 1`, by somebody who wrote none of the code. All 26 load trials and 51 probes ran, in 17 minutes.
Each load trial had three or four cores, and the probes shared up to six, on a machine whose load reached about 165.

**It failed: `database` and `crowded` did not drain within 150 s.** Three workflows in the first, and one in the second, waited for their turn to ask a person again, on a cluster that had gone idle.
That is the new known issue [request-waits-on-an-idle-record](bugs/request-waits-on-an-idle-record.md). Neither trial was run again.
All 14 violations come from those four being open: their holds and a credit stood, and three were submissions that had not ended. No replay gave a wrong answer, and no commit or effect was lost or doubled.

The run had 405,353 workflows, of which 340,973 committed, and 533 faults. All 33 forged records were caught. The check excused 17,685 direct runs that ended as `OVERLOADED`, and 1,181 that passed their deadline.
`wild` took 138 s to drain, and `recovery` all of its limit. Those delays were not traced.

| verdict | promises |
| --- | --- |
| broken, by those four workflows | B1, B2, B5, B6, B8, B12, B14, R1, R3, D5, D8, D11, D15, D17, D24, D25, D29, D38 |
| not checked | B4, which needs the full load. D17b, D32a, D32b, D35a, D38a, D38b, D40a and D44b, which are new, and have no rule yet |
| held | the other 64 |

Later changes had only [a partial repeat](#the-repeat-after-three-late-fixes), which failed too. The limits in [the next section's table](#the-whole-run-at-82b8ebdf) still apply.

### Three trials failed because the check was out of date

Each was run once more with the same seed, after the change below, and had no violation. The figures above have only that second run. No limit, rate or seed was changed. A second reader found [one excuse too wide](changed-tests.md#the-last-changes-at-level-4).

| trial | violations | cause | change |
| --- | --- | --- | --- |
| `wild`, `wild_waits` | 48 and 106 | A wild job's own invalid call used to fail it, and now parks it. The operator retried it for ever, so nothing drained | The operator cancels a submission that one of three named mistakes has parked |
| `wild_waits` | 33 of those | With holds of 6 s, two purchases behind a decider or a refusable write are refused as too many | That is excused if the venue saw two such holds of the workflow, as it did 18 times. The record cannot show the decider or the write. The manual did not say that those count, and now does |
| `large` | 1 | Its 1,300 inputs had a member that the worker's type lacked, so they were parked as unfit | The type has the member |

One rule had become weaker unnoticed, and was mended before the run. Most endings that failed a submission now park it, and the rule for D40 judged only failures. It now judges each parking too, and a forgery shows that.

### The list of promises

The list gained eight promises, and lost conditions that the documents no longer attach. It marked five withdrawals, and lacked two: a delay no longer runs on while the cluster is down (D39),
and an SDK no longer aborts for an answer that was not taken (D32). The changelog lacked the second too. The conditions gave the open bug `changed-back-by-another-program` as a limit, and now call it a bug.

### The repeat after three late fixes

Four load trials and twelve probes ran once more, on the code of 91aadff0, with the same seed and `--minutes 1`. Seven at a time shared 11 cores, so each had less than before. **Three trials and one probe failed, and none was run again.**

| trial | result |
| --- | --- |
| `waits` | Did not drain: 35 workflows had waited for 90 to 184 s. 157 violations. It had passed before |
| `wild_waits` | Did not drain: 7 had waited for 108 to 151 s. 20 violations. It had passed before |
| `database` | Did not drain: one had waited for 17 s, after 27 starts. 5 violations |
| `operations` | `a_list_has_at_most_1000`, which opens 1,020 attempts, did not end in its 25 s. It had passed before. The cause was not traced |
| `backups`, `races`, `races_begin`, `trigger`, `columns`, `persons`, `consent`, `consent_again`, `answers`, `recovered`, `failing`, `declines` | no violation |

All 43 open workflows waited on `(approval)` with no request shown, as in [request-waits-on-an-idle-record](bugs/request-waits-on-an-idle-record.md). Whether the fixes or the fewer cores made that more frequent is not known.
In `waits`, commits went on while the final state was read. The seven that break "a confirmed commit stays" were confirmed 2.7 to 4.8 s after the drain's limit.
The other violations that were printed fit open workflows and that moving state, but not all were traced. So these three trials do not vouch for their final states. No call's answer differed from its replay.

## The whole run at 82b8ebdf

It was made with `make outside ARGS="--seed 535162 --jobs 6 --minutes 1.5"`, on 28 cores of a machine that other work shared. It took about 19 minutes, and the highest load that was seen was about 140.
Somebody who wrote none of the code or the fixes ran it, once, with a fresh random seed. No trial was run again, and no rule or limit was changed.
Its 60 trials had 665,413 workflows, of which 555,095 committed, and 756 faults. **It failed, with one violation, in the trial `wild_database`. It printed 79 promises as held, D40 as broken, and B4 as not checked.**
The other 59 trials had none, and every trial under load drained. In `holds`, where the previous whole run had failed, none of the 3,940 holds broke a rule.

The list of promises is still the frozen one. Since ac2fae30 the check has changed in two lines, and no rule is among them. Its tool `hold` now states `late_undo = "send"`, and that key is left out for the old release in `upgrade`.
The statement is true, since the undo names its hold by an id that the check's venue never uses again.

**The violation is a submitted workflow that failed for good,** which breaks the rule "a submitted workflow fails only for a stated cause". It was w5120, one of 645 that this rule judged in that trial.
Its error says that it "gave up, its call of swap was undone when that was validated, and does not stand in its next run". The services' record shows this course:

- The workflow called `swap` on the tally t20 in four runs within about 6 s, with fresh memos in each run. Those runs made two calls, one, two and one.
- Between its last two runs, w5553 made three calls on that tally, and it committed.
- Each of the six calls was undone once, so nothing was left half-done.

That matches the known issue [decline-guard-fails-a-rightful-run](bugs/decline-guard-fails-a-rightful-run.md), since the error is that guard's own, and the last run made fewer calls than the one before it.
Which of the issue's forms it was is not established. The record has no reads of a failed run, and the stored error is cut off before the workflow's own reason. It is not put down to a busy machine.

**The records also show two kinds of ending that the rules did not count.** They were found by searching the records for those errors, and the table below gives the verdicts as they were printed.

- Two direct runs, w9189 in `wild` and w7135 in `wild_database`, aborted because their effects had changed after each of four approvals. The second quoted a record that others kept writing, which is the known issue [approved-on-a-busy-record](bugs/approved-on-a-busy-record.md). The first was not traced.
  The rule "a workflow that is approved is not starved" sees only final errors, and these were marked as retryable. Had it counted them, B8 would be broken too.
- Three direct runs, one in `wild_database` and two in `recovery`, ended with the same guard's error as w5120. The error quotes the workflow's own reason, and the check excused each for that reason.

The check also excused 28,207 direct runs that ended as `OVERLOADED`, 3,135 that passed their deadline, and 32 workflows that ended because a function without a key was in doubt.

Most of [the known issues](../README.md#known-issues) break a promise in a case that the check does not make, so some promises that are *held* here are not held in general.

| | verdict | limits of the check |
| --- | --- | --- |
| B1 | held | |
| B2 | held | |
| B3 | held | |
| B4 | not checked | It needs the full load of `sluice bench`. |
| B5 | held | |
| B6 | held | |
| B7 | held | It is checked at 400 workflows a second. |
| B8 | held | A direct run that passes its 90 s deadline is excused, as 1,118 of 13,086 workflows did in `crowded`. The rules also passed over two runs that aborted after four approvals. |
| B9 | held | |
| B10 | held | |
| B11 | held | |
| B12 | held | |
| B13 | held | |
| B14 | held | |
| B15 | held | |
| B16 | held | |
| B17 | held | The check sees only that the binary is a Go build. |
| R1 | held | |
| R2 | held | |
| R3 | held | |
| D1 | held | There were seven power losses that dropped what was not synced. |
| D2 | held | One probe sets `outcome_memory` to 10 s. No run lasts as long as its default. |
| D3 | held | |
| D4 | held | |
| D5 | held | |
| D6 | held | |
| D7 | held | |
| D8 | held | The order of undos is checked in two probes, and under load only for runs that declined. |
| D9 | held | |
| D10 | held | It is checked for calls without a key, for calls that always fail, and for what a recovery parks. |
| D11 | held | No effect was left owed. |
| D12 | held | |
| D13 | held | |
| D14 | held | |
| D15 | held | |
| D16 | held | |
| D17 | held | |
| D18 | held | |
| D19 | held | |
| D20 | held | |
| D21 | held | |
| D22 | held | |
| D23 | held | |
| D24 | held | |
| D25 | held | The check sees only that answers stay right and that all drains. Nothing stayed deadlocked. |
| D26 | held | |
| D27 | held | |
| D28 | held | |
| D29 | held | |
| D30 | held | It is checked with a throttled leader, home and gateway. |
| D31 | held | |
| D32 | held | Only Python is checked. |
| D33 | held | Only Python is checked. |
| D34 | held | |
| D35 | held | Only Pydantic AI and LangChain are checked. |
| D36 | held | The same two are checked, with one process on a thread. |
| D37 | held | One server is checked, over stdio. |
| D38 | held | |
| D39 | held | |
| D40 | **broken**: once, in `wild_database` | |
| D41 | held | |
| D42 | held | |
| D43 | held | |
| D44 | held | |
| D45 | held | |
| D46 | held | |
| D47 | held | |
| D48 | held | |
| D49 | held | |
| D50 | held | |
| D51 | held | |
| D52 | held | The orderer's recovery leaves out deciders, blind writes, functions and ids that run twice. |
| D53 | held | |
| D54 | held | The workers have the new SDKs throughout. |
| D55 | held | |
| D56 | held | Three of the slips are checked. |
| D57 | held | It is checked on a build with an overlay that panics. |
| D58 | held | |
| D59 | held | |
| D60 | held | Paths, SQL and the stored configuration are checked. |
| D61 | held | Only commits and `redact` are checked. |

## A short run at 8859ce94, which failed

A checker who wrote no fix ran six of the 26 trials and all 34 probes with the seed 183559, on 8 cores beside other tests: 105,538 workflows and 257 faults. B4, D1 and D30 were not checked, nor were the forged records.
`holds`, `chaos`, `retyped`, `wild_waits`, `single` and the probes had no violation.

**`database` did not drain within its 150 s,** while it shared those cores with another trial, and was still committing about 20 workflows a second. Its record has 4,462 violations of 30 promises.
Those of confirmed commits and of held effects all date from after that limit, and the others were not traced one by one. Too little CPU is the likely cause, and that is not proven.
Alone on the same cores and with the same seed, it drained in 90 s and had no violation. That does not cancel the failure.
To look for a slowdown, a developer ran that trial once at 8371b97a and once at f20ac8b0, side by side on 8 cores each. Neither had a violation, and they committed 7,650 and 8,125 workflows.

## A tester's partial run at 8371b97a

With the seeds 3256821059 and 811072, it ran 21 of the 26 trials, with 30 to 36 s of faults each, and all 34 probes: 239,189 workflows, 340 faults and no violation. It left out `crowded`, `clocks`, `upgrade`, `overload_home` and `overload_gateway`.
The tester's own scripts showed three new bugs and 18 of the known issues. Together those break B1, B2, B8, B9, B11, B12, B14, R1, D5, D7, D11, D13, D14, D17, D20, D23, D33, D35, D36, D40 and D41. B4 was not checked.
The runtime has changed since, and no whole run has followed.

## A tester's partial run at ac2fae30

Another tester ran 13 of the 26 load trials and all 34 probes, with seed 440917 and 30 to 36 s of faults. They had 4 saturated cores of a machine whose load was 110 to 140.
The load trials had 223,845 workflows, of which 125,366 committed, and 129 faults. The probes had 71 faults. **The run did not pass.** Eight load trials and 32 probes had no violation.

- `holds` left 15 holds that were never undone. By their times, 11 fit [spare-hold-outlives-its-undo](bugs/spare-hold-outlives-its-undo.md), and 4 fit [the documented case](../docs/configuration.md#holds-that-expire) of a purchase that was resent.
- **`wild`, `crowded` and `database`, with 43,414 workflows, are void.** They did not drain in 150 s, though workflows were still ending, so the check read a cluster that was not at rest and printed many violations.
  Those were not traced, the trials were not run again, and they count neither as held nor as broken.
- In the probe `large` a worker lost its lease with no fault. It passed when it was run again. The tester put that down to starvation, which is not shown.
- The check gave up on a new home three times, in `failing`, `crowded` and `power`, although each home had a leader at once. The cause is not established. `failing` passed when it was run again, and `power`, at a lowered rate, had no other violation.

A separate fuzzer found no violation in 1,803 workflows with 62 faults. Directed cases gave four new finds, and showed known issues again on real processes.
With those, the verdict was 56 promises held, B4, D1 and D30 not checked, and **22 broken by new and known bugs: B1, B2, B6, B8, B11, B12, B14, R1, D5, D8, D11, D17, D20, D23, D32, D33, D35, D36, D41, D43, D55 and D56.** It leaves out other testers' finds.

| new bug | the promises that it broke |
| --- | --- |
| [call-that-commutes-with-a-purchase-blocks-its-hold](bugs/call-that-commutes-with-a-purchase-blocks-its-hold.md) | B1, B2, B11, B14, D5 |
| [held-call-overtakes-a-spare-hold](bugs/held-call-overtakes-a-spare-hold.md) | B14, D17 |
| [rename-passes-a-lingering-purchase](bugs/rename-passes-a-lingering-purchase.md) | B14, D17, D55, D56 |
| [forced-change-crashes-every-gateway](bugs/forced-change-crashes-every-gateway.md) | R1, D55, D56 |

These four have since been fixed, and so has `spare-hold-outlives-its-undo`. The other bugs that the tester showed were among the README's known issues at 82b8ebdf.

## The whole run at ae6320c9

It was made with `make outside ARGS="--seed 879312336 --jobs 6 --minutes 1.5"`, on 24 cores of a machine whose load reached about 210. Somebody who wrote none of the fixes ran it, once.
Its 60 trials had 613,163 workflows, of which 501,827 committed, and 719 faults. **It failed, with 5 violations, all in the trial `holds`. It printed 73 promises as held, 7 as broken, and 1 as not checked.**
The broken promises were B1, B2, B6, B12, D8, D15 and D49.

Each violation was a hold that was never undone, among the 4,449 that the trial made. Each was replaced during an outage when it had 0.7 s left, which is less than the venue's `clock_error` of 1 s. No purchase was lost or doubled.
The cause has since been established and fixed. It was [spare-hold-outlives-its-undo](bugs/spare-hold-outlives-its-undo.md), a regression from 39154c70.

## A developer's run at about d48cdb45

A developer who was changing the rules for holds ran `holds`, `wild_waits`, `expiry` and `renewals` with `--seed 2990826398 --minutes 1.5 --jobs 2`. **It failed, with one violation in `wild_waits`, which breaks D40.**
That trial had 6,247 workflows, of which 4,567 committed, and 31 faults. The submitted workflow w2494 failed for good with "its call of bump was undone when that was validated, and does not stand in its next run".

That is the first form of the known issue [decline-guard-fails-a-rightful-run](bugs/decline-guard-fails-a-rightful-run.md), and no new bug. A second developer read the record:

- The workflow made `bump` on the tally t215 four times, with a fresh memo each time, and `swap` twice. Each was undone once, so nothing was left half-done.
- Between its last two runs, w2796 made three calls on that tally, and it committed. The last run of w2494 then made one `bump` and one `swap`, as the run before it had.
- A run that gives up again passes the guard with as many calls of the tool. So the last run tried to go on, and its `bump` counted as another call because of its memo.
- The guard acts only if the run also has a new answer on that resource. This `bump` belongs to a group of calls that are made at once, and the group made no `swap`, so its other member was a read of the tally.

The record has neither the reads nor the reason for which an earlier run gave up, so the last two points are inferred from the guard's code and the workload's. It is not [decline-sees-its-own-undos](bugs/decline-sees-its-own-undos.md), which needs undos that leave a trace: w2796 found the tally back at 0.
The guard was not relaxed, since each earlier relaxation gave a wrong commit. The check's rule is unchanged too, so `wild_waits` can fail in this way again.

## A tester's runs at 31b9ab33

A tester made two runs with seed 771403, on 8 cores of a machine whose load was 100 to 230, and which seems to have frozen for about 14 s now and then. **Both failed, with one violation each.**

- The first had all 60 trials, with `--jobs 3 --minutes 0.6`. It had 279,163 workflows, of which 215,342 committed, and 354 faults.
  In `upgrade`, at level 2, a workflow was aborted after four approvals, because another program kept changing a row that it quoted. That is the known issue [approved-on-a-busy-record](bugs/approved-on-a-busy-record.md), and not a lack of CPU.
- The second had only the 34 probes, with 82 faults. In `agents` a charge was not undone, which breaks D35. The probe's only worker, which hosts the undo, had exited about 2 s after the abort, while a gateway was flapping.
  The tester took that for a race in the probe, but did not confirm that the undo was still owed. The probe had passed in the first run. Since 7cbd1ddd it keeps its worker alive until the undos have been judged.

The tester's own fuzzer found no violation in 39 runs, with 12,477 workflows and 313 faults. Directed cases gave four new finds, and showed six known issues again.
With those, the verdict was 68 promises held, among them D35, B4 not checked, and **12 broken: B1, B2, B8, B9, B11, B14, D5, D6, D11, D12, D17 and D20.** It leaves out other testers' finds, and the known issues that this tester did not run.

| bug | at that commit | the promises that it broke |
| --- | --- | --- |
| [repair-commits-on-its-own-undo](bugs/repair-commits-on-its-own-undo.md) | new | B1, B2, B14, D17 |
| [held-call-overtakes-a-renewal](bugs/held-call-overtakes-a-renewal.md) | new | B1, B2, B11, B14, D5, D11, D12, D17 |
| [renewal-takes-a-neighbours-seat](bugs/renewal-takes-a-neighbours-seat.md) | new | B1, B2, B11, D5, D11 |
| [refused-for-a-neighbours-old-hold](bugs/refused-for-a-neighbours-old-hold.md) | new | B14, D17 |
| [purchase-takes-its-renewals-turn](bugs/purchase-takes-its-renewals-turn.md) | known | B1, B2, B11 |
| [unawaited-work](bugs/unawaited-work.md) | known | B2 |
| [approved-on-a-busy-record](bugs/approved-on-a-busy-record.md) | known | B8 |
| [retry-after-a-cut-connection](bugs/retry-after-a-cut-connection.md) | known | B9, B11, D6 |
| [decline-on-a-standing-call](bugs/decline-on-a-standing-call.md) | known | D20 |
| [numbered-reads-never-decline](bugs/numbered-reads-never-decline.md) | known | D20 |

Of these, `held-call-overtakes-a-renewal`, `refused-for-a-neighbours-old-hold` and `retry-after-a-cut-connection` have since been fixed. The other seven are among the README's known issues.

## The whole run at 9030288c

It was made at 9030288c, with `make outside ARGS="--seed 159351 --jobs 6 --minutes 1.5"`, on 23 cores of a machine whose load was 80 to 100. An author of the fixes started it.
Its 60 trials had 665,968 workflows, of which 553,453 committed, and 739 faults. **It failed, with 1,710 violations, all in the trial `database`. It printed 51 promises as held, 29 as broken, and 1 as not checked.**
The other 59 trials had none. The broken promises were B1, B2, B3, B5, B6, B8, B10, B11, B12, B14, R1, R2, R3, D2, D3, D4, D5, D7, D8, D11, D14, D15, D17, D22, D24, D25, D29, D38 and D61.

That trial did not drain within its limit of 150 s. It had refused 10,200 direct runs as `OVERLOADED`, still had 294 attempts open, and was committing at the pace that it had under load.
The check then read a cluster that was not at rest. The violations that were looked at name workflows that were still open or waiting, or that committed after the limit. The rest were not traced.

To see whether a recent fix was to blame, the trial was run again with the same seed on two builds at once, with 16 otherwise idle cores each. These runs do not replace the failed one.

| commit | workflows | committed | faults | took | result |
| --- | --- | --- | --- | --- | --- |
| dda6b0bf | 22,433 | 15,240 | 40 | 134 s | passed |
| c27849e4 | 22,123 | 14,676 | 40 | 137 s | passed |

So the two drain alike when they have the CPU. They were not compared on a starved machine. That it would have drained in the end is not shown.

## A tester's run at dda6b0bf

A tester who had written none of the code ran all 60 trials on five cores, most at lower rates and with 36 s of faults. 62 runs had 294,171 workflows, 397 faults and no violation.
Three more failed while up to five clusters shared those cores, and passed at a lower rate with another seed. `database` and `wild_waits` did not drain. `holds` drained, and [had 76 violations](bugs/holds-left-after-an-unanswered-purchase.md).

With the tester's own finds and the known issues, the verdict was 69 promises held, B4 not checked, and 11 broken: B1, B2, B11, B14, D5, D11, D13, D17, D20, D33 and D40.
The finds were [breaker-keeps-a-hold-from-renewal](bugs/breaker-keeps-a-hold-from-renewal.md), [renewal-queues-behind-the-backlog](bugs/renewal-queues-behind-the-backlog.md), [hold-expires-in-an-intent](bugs/hold-expires-in-an-intent.md),
[add-lost-behind-an-intent](bugs/add-lost-behind-an-intent.md) and [numbered-field-becomes-a-list](bugs/numbered-field-becomes-a-list.md).

## The whole run at 7bdb8113

It was made at 7bdb8113, with `make outside ARGS="--seed 592090 --jobs 6 --minutes 1.5"`, on 32 cores that other work shared. It took about 15 minutes, and was made once.
Its 60 trials had 683,377 workflows, of which 587,071 committed, and 764 faults. **It failed, with 12 violations, all in the trial `database`. It printed 54 promises as held, 26 as broken, and 1 as not checked.**

**One violation is that `database` did not drain within its limit of 150 s.** That breaks five promises.
The trial's backlog was gone 112 s after the faults ended, but two submitted workflows were still waiting at the limit, while nothing was open, owed or parked.
Each had started 17 times, and had last been refused as `OVERLOADED` because too many workflows were waiting to overwrite one record. One then paused for 53 s and the other for 70 s, and both committed 154 s after the faults ended.
That fits [a documented rule](../docs/durable.md#when-something-goes-wrong): once ten attempts have made reversible calls which were undone, the pause grows towards an hour.
So a hot record can leave a workflow asleep long after the load has gone. This is finding 5. It is not put down to a busy machine, since the cluster was all but idle for the last 38 s.

**The other eleven violations come from reading the record while those two workflows committed.** The check reads the outcomes, the history and the services one after another, and takes them for a cluster at rest.
It read one workflow's outcome just before its commit, and its effects just after. It read the history just before the other's commit, and its outcome just after.
Seven of the eleven name one of the two workflows. The other four are final values, of which the services' record traces three to the first workflow's last attempt.
The fourth is a PostgreSQL row, which was not traced, since the record lacks that attempt's calls.
These violations break 21 more promises. They show no lost or half-applied commit, and the rules of those promises found nothing in the other 59 trials.
The trial was not run again, and no rule or limit was changed.

**Each of [the known issues](../README.md#known-issues) breaks a promise in a case that the check does not make.** [Finding 5](bugs/overload-backoff-outlasts-drain.md) has since been fixed. So some promises that are *held* here are not held in general.
The check also excuses a direct run that ends as `OVERLOADED`, as 16,682 did, or at its deadline, as 2,343 did. It excuses a workflow that ends because a function without a key is in doubt, as 40 did.

## The runs that led up to it

These were made on the same day as the whole run at 7bdb8113, while about seventy fixes landed. They had 3 to 7 cores of a busy machine, and each load trial had half a minute or a minute of faults.
The commit is that of the binary. The check itself was being widened during the runs at 06b58953, and gained one more rule before those at 7b948b56.

| commit | seed | trials | workflows | faults | result |
| --- | --- | --- | --- | --- | --- |
| 06b58953 | 824205 | six probes | | 8 | **failed:** `poisoned` |
| 06b58953 | 183533 | `outages`, `slow_reads`, `retyped`, `single`, `chaos` | 78,722 | 82 | passed |
| 06b58953 | 526423 | `plain`, `bounded` | 9,185 | 36 | passed |
| 06b58953 | 771462 | `outlasted`, `declines` | | 16 | passed |
| 06b58953 | 643916 | 23 probes | | 41 | passed |
| 06b58953 | 273770 | `poisoned` | | 2 | passed |
| 06b58953 | 823738 | nine trials under load | 85,846 | 194 | **failed:** `plain` and `wild` |
| 06b58953 | 366754 | `survivor` | | | **stopped** |
| 06b58953 | 869383 | `survivor`, `backups` | 22,107 | 45 | **failed:** `survivor` |
| 06b58953 | 256012 | four probes | | 9 | **failed:** `steps` |
| 06b58953 | 157675 | seven trials under load, and `steps` | 113,834 | 135 | passed |
| 06b58953 | 342249 | the three overloads | 77,135 | 3 | passed |
| 06b58953 | 452818 | `wild` | 13,124 | 19 | passed |
| 06b58953 | 595473 | `power` | 70,204 | 5 | passed |
| 900fb94e | 397909 | five trials under load | 20,725 | 75 | passed |
| 900fb94e | 987089 | 19 probes | | 42 | passed |
| ac23ca57 | 744245 | 30 probes | | 76 | passed |
| ac23ca57 | 894512 | `plain`, `outages`, and three probes | 5,722 | 25 | passed |
| 7b948b56 | 636525 | `retyped`, `wild_waits`, `database`, `wild_database` | 16,433 | 54 | passed |
| 7b948b56 | 823738 | `wild` | 13,424 | 19 | passed |
| 7b948b56 | 680221 | `upgrade`, `poisoned`, `survivor`, `clocks` | 25,587 | 37 | passed |
| 7b948b56 | 247234 | `chaos`, `holds`, `bounded`, `slow_reads` | 32,051 | 61 | passed |

Five of those trials printed violations, and one was stopped.

- **`wild`, with seed 823738, did not drain in 150 s,** while up to five trials shared six cores. It had 169 open attempts and 115 submissions left, and was still ending 10 to 20 workflows a second.
  Its record was then read while they committed, which broke the rules on outcomes, replays and final states. The same seed was run once more, as the only trial on six cores, with the same limit. It drained in 34 s, and passed.
  With seed 452818 it drained in 22 s. So the failure is taken for starvation. That is not proven, since the second run had a later binary, and a seed does not fix the timing.
- **`poisoned`, with seed 824205,** broke its rule twice and then raised an error, because the overlay never made the state machine panic. The overlay was rewritten.
- **`plain`, with seed 823738,** broke "a plain caller's calls are counted" 141 times, because the check's new worker miscounted numbered calls that had failed. The worker was corrected.
- **`survivor`, with seed 869383,** left one debit that was never undone, and so one wrong balance. The scripted operator had said that its undo was done, taking it for another call with the same memo.
  That trial now runs no id twice, which makes it narrower. Its first run, with seed 366754, was stopped because it had left in a hosted function, with no worker to settle it.
- **`steps`, with seed 256012,** broke "a healthy worker keeps its lease" once, because the check's worker ended by itself during the last fault.

Each of the last four passed, with a new seed, after the check was mended. Those mends were made at 900fb94e, and so was one change that makes a rule laxer.
A call with a key that is listed as "still being resent" no longer breaks "only calls without a key are parked". In its place, nobody may resolve that call, and it must leave the list by itself.
After [a second reading](changed-tests.md), f59ca0df added that it must not be listed within half of `retry_timeout` of its workflow's start. The whole runs since then have had that rule.

## Earlier runs

The whole run before the one at 7bdb8113 was made at 20cdd77, with the same options and 39 trials. In it 77 promises held, R1 and D40 were broken by finding 4, and B4 and D57 were not checked.
It also printed D6, D10 and D47 as broken, by [a rule that was wrong](#changes-to-the-check-after-a-failure).

All were on one machine that was busy with other work, and all but the last two on 8 cores. The commit is that of the binary.

| commit | seed | trials | workflows | faults | result |
| --- | --- | --- | --- | --- | --- |
| cb3c616 | 547627 | the ten probes behind known bugs | | 19 | passed |
| cb3c616 | 851218 | `single`, `chaos`, `homes`; then stopped, to widen the check | 114,844 | 83 | **failed:** finding 1 |
| bb13416 | 269629 | `shapes` | | 0 | **failed:** finding 1 |
| bb13416 | 747271 | six new probes | | 23 | passed |
| bb13416 | 724315 | 13 trials under load | 173,658 | 191 | **failed:** findings 1 and 2, two mistakes of the check, and a `database` that did not drain |
| e23405b | 7991 | six trials under load, and five probes | 189,035 | 119 | **failed:** finding 3 |
| e23405b | 875335 | `resend_race` | | 1 | **failed:** finding 2 |
| e23405b | 610376 | `wild_waits` | 4,286 | 28 | **failed:** finding 3 |
| e23405b | 878334 | `blip` | | 1 | **failed:** finding 3 |
| cd2e6d3 | 738878 | 11 trials under load, and `renewals` | 181,934 | 242 | passed |
| cd2e6d3 | 717598 | `resent` | | 1 | passed |
| 281f72b | 989612 | three trials under load, and nine probes | 60,225 | 74 | passed |
| 281f72b | 697897 | four trials under load | 56,800 | 119 | passed |
| 20cdd77 | 623044 | all 39 that there were | 593,600 | 500 | **failed:** finding 4, and a wrong rule |
| 20cdd77 | 72831 | `trigger` | | 0 | **failed:** finding 4 |
| 4890ac5 | 151304 | `trigger` | | 0 | passed |

| finding | its probe | state |
| --- | --- | --- |
| 1. A workflow that read a resource, changed it with other arguments in each run, and then gave up, was parked and never failed | `shapes` | [fixed](bugs/decline-under-own-call.md) |
| 2. After a home's recovery and a resend, mails were still listed as parked. Giving them up succeeded, and they were sent all the same | `resend_race` | [fixed](bugs/resend-race.md) |
| 3. In an outage behind a function with a key, a direct run got an error that said not to retry | `blip` | [fixed](bugs/outage-fails-submission.md) |
| 4. A trigger's stale plan refuses every workflow on its table | `trigger` | [fixed](bugs/stale-trigger-plan.md) |
| 5. Submitted workflows that a hot record refused kept pausing after the load had gone | none; `database` showed it in [a whole run](#the-whole-run-at-7bdb8113) | fixed |

With seed 724315, `database` had 89 submissions left at its limit of 150 s. It shared 8 cores with two other trials, the machine's load was about 100, and it was still ending about 20 workflows a second.
So that is taken for starvation. Its record was then read while workflows still committed, which broke the rules that compare final states. The trial drained in the next two runs, with the same limit.
It is offered more than it can take, though: at 20cdd77, 7,481 of its 20,315 workflows ended as `OVERLOADED`, and 492 at their deadline. The check excuses both.

## Changes to the check after a failure

These are the changes that followed the earlier runs. No limit, rate or seed was changed.

- **A deciding function's refusal was not recognised as the workload's own.** The function now refuses with the words "refused on purpose", which the rule already knew.
- **Two calls of one workflow could get the same memo,** once calls that are made at once had fresh memos too. Each then looked like the other's duplicate. Memos are now counted.
- **"An effect without a key appears at most once" assumed that one memo is one call.** To validate a decline, Sluice may undo a call and make a new one with the same arguments.
  The five cases were all a call, its undo, the call and its undo. An effect may now recur only if Sluice itself had undone the earlier one before the next arrived.
  A call that is sent twice has no undo in between, and a new forgery shows that the rule catches it.
  A second reader checked the one case whose record was kept, in `homes`. Sluice sent two undos, each with its own call's receipt, so those were two calls and no violation. The other four records were gone.
  The new rule let a copy pass that lands after the undo, which only the rule for undos then caught. Now the later effect must also be kept by a commit, or be undone.
  With that, the kept record passes this rule, and a forged copy breaks it both before and after the undo. The other records were not checked again.

Later, 8b4034d2 moved a workflow's searches [ahead of its first SQL statement](changed-tests.md#searches-in-the-outside-check), since Sluice now refuses a search after one.
A second reader, a developer who did not write that change, read it without running it, and found the check as strict as before:

- Each job makes the same calls, and no random draw, limit, rate or fault has changed. Children and wild jobs are reordered too. `pg_order` is the only bufferable statement in those jobs, and trials with embedded records are untouched.
- The checker's excuse now matches only the error of a read after a held write, which is all that it matched before searches could be refused.
- The HTTP worker still lets a wild job pass over either error. But the job then raises on the missing result of its search, and that is a violation too.

The workload is narrower in two ways. With records in PostgreSQL no search follows a `pg_order`, so the check would not notice if that refusal were lost, and the tests of [its fix](bugs/search-misses-its-own-statement.md) must. And a wild job there that has both is no longer shuffled.

## How the check was ported and widened

The tools and functions now say how they can be refused, how they deduplicate and what they touch. The store `shop`, and in most trials the accounts, say `may_refuse`, although they never do, and no rule excuses a refusal for that.
Nothing cancels a workflow that goes round for ever any more. It breaks "everything drains", and a call that is made a hundred times breaks "a repair ends".

The random workflows now make calls at once on one resource, and use pure steps, a deciding function and a deciding store. Tables are altered under load.
The trials `waits`, `wild_waits`, `holds`, `clocks`, `upgrade` and `overload` are new, and so are the probes `shapes`, `persons`, `columns`, `trigger`, `large`, `resent`, `resend_race`, `renewals`, `agents` and `hostile`.

The probe `agents` once saw two workflows on a shared thread end with "dictionary changed size during iteration", where it uses LangGraph's `InMemorySaver` from several threads.
Both were meant to abort, and did. The cause was not traced.

## At 1ecd375, before the fixes

60 promises held, 15 were broken, and 6 were not checked: B4, D30, D35, D36, D45 and D57. Reviews of the code then showed many of those that had held to be broken too, in cases that the check did not make.

| broken | the rules that it broke |
| --- | --- |
| B1 | an outage that outlasts a hold leaves nothing half-done |
| B2 | an outage that outlasts a hold leaves nothing half-done |
| B8 | a repair ends; a workflow that is approved is not starved |
| B11 | an outage that outlasts a hold leaves nothing half-done |
| B14 | a repaired step does not keep a stale global |
| R1 | a fault gives no final error; a live workflow is not ended for good as idle; a declared tool is known to every gateway |
| R3 | an answer that is accepted is used |
| D28 | a live workflow is not ended for good as idle; a workflow that waits for a service is not idle |
| D29 | a repair ends |
| D38 | a submitted workflow that declines ends |
| D40 | a workflow that waits for a service is not idle; a submitted workflow fails only for a stated cause |
| D41 | an answer that is accepted is used |
| D43 | a repaired step does not keep a stale global |
| D48 | a declared tool is known to every gateway |
| D49 | a recovered home needs only a resend |

## A part again, after three more fixes

Four load trials and twelve probes ran once on the code of ddb110f7, with the seed 101903, seven at a time on eleven cores. **The check failed.**

| trial | result |
| --- | --- |
| `waits` | 35 attempts were open after the drain's 150 s. Each had waited on `(approval)` for 90 to 185 s |
| `wild_waits` | 7 were open |
| `database` | 1 was open |
| `backups`, and eleven probes | passed |
| `operations` | "a list has at most 1000" ran out of time. The cause is not known |

The waits of the first fit [request-waits-on-an-idle-record](bugs/request-waits-on-an-idle-record.md). Those of the next two were not traced. `waits`, `wild_waits` and `operations` had passed before those fixes, so the fixes are not ruled out.

The three trials have 194 violations, since the rules assume a cluster that has drained. In `waits`, workflows began to commit while the check was collecting its record, so it also reports commits that did not stay, and effects without a commit.
One of those was traced: w6525 was listed as open, and had its yes and its commit 2.7 s after the drain had been given up. The others were not traced, so these three trials do not show that every answer was right.

## Those failures again

The same seed ran once more, three trials at a time on four cores, after requests had been given early turns.

| trial | result |
| --- | --- |
| `waits` | passed, and drained in 37 s |
| `database` | passed, but drained in 141 s of the 150. It ended a steady 40 workflows a second, so that was a backlog and not a wait |
| `operations` | "a list has at most 1000" ran out of time again |

That probe's own client is what takes the time. It starts 1,020 threads, which cost it 1.4 s of CPU. Linux shares the cores among sessions, each node has a session of its own, and all trials' clients share one.
A traced copy took 5 s beside one trial, 12 s beside two, and 24.8 s of its 25 with three busy loops in its session. There its main thread alone waited 11 s for a core. Every Begin was answered, and in the failed run the gateway logged no overload.
The probe is unchanged. Both failures had about one and a half cores for each trial, where the check asks for six.

## Two databases, failovers, rates and sick nodes

The documents gained fifteen promises. Five known issues went, and no promise was withdrawn. Six trials are new. Each ran with the seed 5501 and a minute of faults.

A random kill seldom meets a prepared transaction, so the faults look for one: they freeze a database or all gateways, ask `pg_prepared_xacts`, and thaw and try again until it has a row.
PostgreSQL's commit timestamps say whether both databases had a workflow's rows before its caller or a service heard of it.

| trial | commits | result |
| --- | --- | --- |
| `two_databases` and `failover`, together on four cores | 6,210 and 4,347, of which 3,516 wrote both | no rule broken. The cores were saturated, and the drains took 130 and 138 s |
| `folded` | 8,758, of which 4,392 wrote both | passed |
| `lost_commits` | 5,304, of which 465 were lost and replayed | passed |
| `sick` | 8,896 | passed |
| `rates` | 3,573 | **failed:** see below |

**What was wrong in Sluice.**

- With a home, a cold read passed on the orderer's "the home has not said lately" as `UNAVAILABLE`, so its worker left a healthy gateway. That happened seven times in half a minute of `rates`. The read now goes the warm way, which renews the Lookup.
- In those same seconds a paused bank got no probe for 38 s, of which 29 came after its quota had been renewed. A probe's permit is given 8 s ahead, so it is lost if its caller goes away, and the pause ends after three are lost.
  The workers' moves fit the times, but that was not proved. With no home and no fault, the probes came every 8 s. No rule judges that gap, so D11c is not checked.
- The documents said that no effect is parked for a 429. The check's fax has no key, and its `retry_statuses` left 429 out, so a 429 parked it in doubt. That is the safe reading of such a file, and the only way to distrust a proxy's 429.
  So the documents now give the condition, and in `rates` the fax has 429 among its `retry_statuses`. The rule is unchanged.

**What was wrong in the check.** Each kept record passed once its rule was mended.

- It knew a broken constraint only by the first database's name.
- The stricter rule on too many purchases looked for a submission's runs under its caller's name. With that mended, all 19 refusals in `wild_waits` were of runs with two purchases or more.

**The probe `withdrawn` pinned the old rest,** and failed, since a request on an idle record is now shown early. It now checks that early turn, and that it blocks nobody. It then keeps the record in use, and wants the same rest and the same commit after one prompt yes as before.
This change and the fax's need a second reader.

### After those fixes

Four trials ran one at a time on four cores, with the same seed, and passed. The checker caught all 14 new forged records.

| trial | commits | drain | |
| --- | --- | --- | --- |
| `rates` | 3,494 | 108 s | no worker left for a Lookup, and the paused bank got a probe every 8 s. 462 workflows ended at their deadlines, in the backlog after the bank's 17 s without a quota |
| `two_databases` | 8,057 | 77 s | 7 faults met a prepared transaction |
| `failover` | 4,610 | 24 s | a new workflow committed 1.8 to 6.1 s after each of four promotions. On the saturated cores that had taken up to 28 s |
| `upgrade` | 16,288 | 21 s | |

Of the 51 probes, all ran but `poisoned` and the eight with `_begin`, mostly four at a time on two cores. Besides `withdrawn`, only `agents` failed: it had ended 65 of its 105 workflows when its time was up.
Its program took 30 s to start, and not 2, so it was starved too. Alone on those cores it passed in 24 s, as did `operations` in 33 s. The other 22 load trials were not run.

## Whole, with two databases, rates and sick nodes

All 85 trials and probes ran once at 9fe8a248, with the fresh seed 83818 and `--minutes 1`, seven at a time on 32 cores, in 16 minutes. **The check passed:** 616,425 workflows, 696 faults and no violation.
It has no rule for B4, D10a, D11c, D14g, D14h, D17b, D30a, D32a to D32c, D35a, D38a, D38b, D40a, D44b and D62. [Two fixes](changed-tests.md) came after it, for faults that a reader had found and it had not.

## A lost write

The check was repeated at 88dd23e7 with the seed 397969, and stopped after 56 of its 85 trials. **It failed.**

- In `power`, w38146 swapped t3604t from 19 to 10. That call still stood when a later run of the workflow swapped it again, 11 s afterwards, and was told 10. The first call was undone a second later, at about the time of the commit. So the record ended as 19, and the committed swap was lost.
- `rates` did not drain. 29 attempts were open, and 300 effects were held.

### Its cause

The repair began in the very millisecond in which every replica lost its power, and made a debit and the swap side by side.

1. The debit's new memo made it replace the old debit. So its gateway forgot that call and the swap after it, and sent an Undo, which waited for a leader.
2. The worker left for another gateway. That cancelled the Undo, and a cancelled command is not sent to the next leader.
3. The new swap now had its turn, saw nothing in its way, and sent a LogCall. That command outlives its worker on purpose, so it was logged, and the swap was made over the old one.
4. The next gateway heard of all the calls. It found the new swap answered, and the commit undid the old one beneath it.

The service's log agrees: the new swap came before either undo. The steps themselves are inferred, since the trial keeps no commands. A story with them makes the same request, in code that the latest changes had not touched.
We had suspected those changes, wrongly. The simulator missed it, and we think that is because a worker there must give up during an election, in a repair with fresh arguments and calls side by side.

| option | verdict |
| --- | --- |
| forget the calls only when the Undo is answered | then a gateway may answer from a call that has been undone, which is the same doubt the other way round |
| let the Undo outlive its worker, as a LogCall does | **taken.** Commands enter the log in order, so no later call can pass it. It needs no new level |
| have each LogCall list the calls that its gateway knows | it costs bytes in every workflow, and still trusts the gateway to choose well |
| have the log refuse to undo a call beneath one that stays | **taken too.** It needs nothing from the gateway, and it found a second way in: an attempt that is begun twice and then resumed committed the same loss |

### A second reading of that rule

No rightful run was found that it aborts. A gateway that knows all the calls undoes every later one that overlaps, and a call's name covers the calls beneath it, so a repair cannot keep an upper call alone.
The nearest case was a refusal that the gateway has heard and the log has not, which the rule takes for a call that may stand. But the log admits no overlapping call until it has that result, unless the two commute, and those are exempt.
With a print in the rule, 120 fresh seeds of the simulator with calls side by side never reached it.

It leaves two things to the gateway, and neither loses a write. A call may rest on another with which it shares no resource. And an Undo may pass beneath a *refused* call that its gateway does not know.
A third Begin could then be given a refusal that the undone call had caused. A story has since shown that Undo pass, and a refusal now counts like any call that stays.

## With stages, snapshots and promises

All 97 trials ran at aaa99b9e with the seed 252467, seven at a time on 32 cores: 565,345 workflows and 924 faults. `power` and `rates` passed. **Three trials failed,** and the first two causes are not mended.

**`popular_failover`: a false alarm stopped a database.** A gateway joined within 0.1 s of the old primary's waking. Its log shows that it reached timeline 1 first, and then moved to timeline 2.
In that moment commits were parked as lost or in doubt, and the lane was stopped. The new primary has the three of them that we looked for, so we take nothing to be lost. The trial has no operator who replays, so it never drained, and we put its other violations down to that. We did not try a replay.
Each gateway knows the newest timeline only from its own past, and the log knows a server only by its start. So the log should keep the timeline, and ignore a loss or a divergence that is reported from an earlier one.
That would also stop a snapshot from trusting an old primary. A longer wait for the first looks would only narrow the race. [It has since been mended](old-primaries.md), and the other violations traced.

**`crowded`: a rest outlasted the drain.** 46 workflows were still waiting for the rest of one search, some after 193 s. The trial had passed before there were rests. We have not traced what that rest was charged for. [An earlier mend](reports.md#an-outage-left-a-rest-nine-times-as-long) excused two kinds of wait, and was not enough. [The rule has since been replaced](reports.md#only-a-slow-runs-turn-earns-a-rest).

**`poisoned`: the trial's own fault.** It put its panic in `Machine.Apply`, which replicas no longer call. It now puts it at the end of `ApplyInParts`, and its rules are unchanged. It then passed with the same seed, and a second reader found it as strict.

## The list against 0.2.0's

A reader who wrote none of the code compared each line of the list with its text at 7b7186fe, and with the brief and the documents at d738fac7.
That covered guarantees, conditions, contract, configuration, services, records, durable, stages, reports, scheduling, frameworks, python and watching. The other pages, operations and protocol among them, were not read again.

No line was dropped. These narrowings had been agreed:

| lines | by the decision on |
| --- | --- |
| D20; D17; D12, D13, B1 and R1; D45; D30 | the five withdrawals: declines, failed reads, holds, repeated requests and memory |
| D39 | delays by the log's clock, which was ordered though it is not among those five |
| D23, D32, D35, D43, B2 | the SDKs' contract |
| D38, D40, D47 | parking, and listeners |
| B13, D21 | runs with no effect |

D61's "ids are never redacted" was in 0.2.0's documents, and only missing from the list.

**One released promise was narrowed with no agreement.** D17 now lets the serial order swap another program's changes to a row and to an account. The aim had been to mend that, and [it was argued to be a limit instead](bugs/changed-back-by-another-program.md). 0.2.0 did no better.

**Some new promises are narrower than their aims,** and nobody agreed to that either:

| | the aim | the promise leaves out |
| --- | --- | --- |
| D14b | a workflow that does not use a failed database goes on | those beside a prepared transaction, and those of a coordinator that has restarted |
| D14e | lost commits are named | all beyond 32 MiB or a day |
| D14i, D14k | all or nothing, and serializable, with a carrier that refuses | a column at its type's limit, a migration during the call, and another program's change of a row that is only read |
| D29b | wide claims take a tenth of the time | quick runs, time beyond a turn, and runs that others wait for |
| D32a | a mistake is refused at its own line | a member that JavaScript adds or deletes |

The list lacked twelve promises: D11d, D13a, D14m, D14n, D19a, D24a, D35b, D38c, D39a, D44d, D45s and D59a. **Of those only D44d has a rule.** Nor has B4, which `sluice bench` measures.

## Rules for fifteen more promises

Seventeen cases cover D10a, D11c, D14g, D14h, D17b, D30a, D32a to D32c, D35a, D38a, D38b, D40a, D44b and D62. A probe that gives its own verdict cannot be forged, so a case only records what it saw, and a table judges that.
To put these into the random programs would have tested them under load, but each would have needed its own replay. So they run on a quiet cluster, and five of them kill or pause nodes.
They leave out TypeScript, Go and the OpenAI Agents SDK, D30a's full record and its kept place, and D44b's "once".

They found no fault in Sluice. The first run failed through four mistakes of their own. Three raised errors. In the fourth, `shared_rate` saw reads take 98% of a rate.
Its 200 commits had taken ten seconds on starved cores, so only five deliveries were left when the reads began, and all five went within two seconds. It now commits them at once, and its rule is unchanged.

| suspicion | on real processes | verdict |
| --- | --- | --- |
| a second signal is accepted once the outcome has gone | With an `outcome_memory` of 5 s, `b` was `LATE` for 5.1 s and then `ACCEPTED`. The `a` that had counted was then `LATE`, and a new stage of that id saw `b` | Within D45b's condition, and as designed: the id is new again. The list now says what follows |
| a new check on a partitioned table | The booking stood, and its writes were parked | It broke D14i, and [is mended](promises.md#the-attempt-to-break-it) |
| a credited column at its type's limit | The same. A `retry` committed it once there was room | It broke D14i as written. Not mended, and now a condition |

## A cut-off line ended a whole run

With the seed 442678, the checker met half a line in the record of `turns`, and its exception took 99 trials' verdicts with it. Those records are gone, so the cause is inferred from another run of that trial, whose `services.jsonl` also ended in half a line.

**The services wrote their record through a buffer of 4 KiB.** It went out when it was full, in the middle of a line, or when a probe asked for their state. The last probe of `turns` does not ask, and the services are then killed.
The reader took a line for whole if it ended with `}`, so it raised whenever the cut fell behind an inner brace. Otherwise it silently lacked up to 4 KiB of events, as did any probe that read the file without asking first.

A worker's record had a rarer form of this. Linux can end a write between two pages if the process is killed, and the next process then appended to that half line.

| option | verdict |
| --- | --- |
| skip each line that does not parse | it would also skip the whole event behind a half one, and any real damage |
| flush before the kill | a reader in the middle of a trial still sees half lines, and workers are killed on purpose |
| **write each event through, between a tab and a newline** | built. An event with no newline was never finished, and is counted. Any other damage fails its trial, and so does a disk with under 256 MiB free |

Each trial, and each check of a record, now has a process of its own and a time limit. A rule that raises leaves the other rules to run. Four of the five tests in `test_harness.py` fail with the old checker, and the fifth tests a new function.

## Rules for eleven more promises, and four new rules under attack

Every promise but B4, which `sluice bench` measures, now has a rule. A forged record shows only that a table works, so the cases also ran against a build with 13 deliberate breaks, and an SDK with one.

| promise | the break | what the case saw |
| --- | --- | --- |
| D11b | nothing is forgiven in advance | a learned rate of 34 a second. A first version, with other traffic between the resends, missed this break |
| D11d | a 401 does not reject the token at once | three or four 401s, and not one |
| D13a | every late undo is sent | undos for `skip` and `park` |
| D14d | the log is not asked for the newest timeline | no commit after the restart |
| D14m | a cancelled wait is ignored; a standby is admitted | a mail before the standby had the commit; a stale row |
| D14n | no `DISCARD TEMP` | another workflow's table |
| D19a | balances are not read again | half a transfer, between an account and a row. Between two accounts the total was still right |
| D24a | a rename goes into every object | 300 wrong records |
| D35b | a provider's 503 is an ordinary error | both agents parked |
| D38c | `first_tried` is ignored | three charges |
| D45s | keys are dropped | 40 workflows before the lone one |
| D59a | patterns are ignored | four foreign signals accepted |
| D39a | none was tried | It has only forgeries. Its 1,000 sleepers pass lowered bounds on attempts and memory, and come nowhere near 32 GiB |

Four first versions were wrong themselves: two names, an abort through another gateway that left `max_open` full, and a 403 that no document promises, where a signal outside a token's patterns gets a 400.

| new rule | attack | result |
| --- | --- | --- |
| timelines | every node restarts, and reaches only a live old primary | held |
| | a statement reaches the log after the audits | **broke D14e,** and [is mended](bugs/late-statement.md) |
| 429s are forgiven in advance | one locked object; a limit of 10 a second on a service that had taken 40 | no rate was learned; 0.14 answers of 429 for each delivery |
| only a slow run's turn earns a rest | three reports search a collection for 70 s, beside ten inserts a second, in one run | The inserts waited for 10% to 12% of the time with one step of 1 s, six of 0.3 s, or steps of changing length. With six steps of 0.2 s it was 15%, and with an untimed second 19%, which D29b excuses. Every report committed |
| the fingerprint of constraints | a check, a unique index or a domain's check, added just before a promise | held |
| | the table becomes a partition, by the credited column | **broke D14i:** the booking stood, and its write was parked. The fingerprint had changed, but no rule looked at a parent's partition key. One does now |

**`crowded` and `rates` drain by their deadlines.** With the seed 442678, on five busy cores, they drained in 119 to 125 s of their 150. A tenth and a quarter of their workflows ended at the deadline of 90 s, which the check excuses.
In `rates` the bank was near its limit throughout. In `crowded`, ten seconds after the faults, 3,779 of 3,790 open attempts were waiting, about half of those listed behind one, and 20 to 35 committed a second. Rests were not among the common waits.

## The last rules under attack

| rule | on real processes |
| --- | --- |
| marks | A rival with the same timeline is refused after every node has restarted. **One with a higher timeline is taken for a successor,** and two commits were parked as lost. It had its rival's history file, as from a shared archive. To demand the mark there would refuse a true successor that had lost it |
| a second signal | It is late after the outcome has gone and every node has restarted |
| a hold ages by its own log | All the orderer's clocks, and then all a home's, went back a minute while sales were down and the gateways restarted. All five purchases were made, none on an expired hold. The old rule was not run |
| a stopped intent waits for the replay | `lost_commits` passed, with 261 workflows replayed |
| a result holds no placeholder | **`wild` failed, as any trial with the random programs would have.** Their result is their trace, whose arguments had placeholders. The operator retried those submissions without end. [The rule was taken back](placeholders.md#a-placeholder-that-is-never-filled-in), and the traces are as they were |

The bound on remembered signals, room for credits, a key's learned rate, exact JSON and a signaller's stream were read or run along the way, and not attacked.

## The whole check after the last change

At 9beaeb32, with seed 827598, 616,578 workflows met 922 faults. **The run failed, with one violation,** of "undos go newest first" in `survivor`. Every other rule held.

The orderer was recovered 13 ms after w1101 declined, so its undos were all parked. The check's operator retried the newest, a refund at the bank, and was told to wait a second.
It went on to retry the older undo at the board, which was sent at once. The refund followed 4.6 s later. Each was made once.

**The rule was wrong.** I12 has said since before 0.2.0 that the order between two services lapses while the newer undo is parked. The rule knew only I12's other exception, for `retry_timeout`.
It now also excuses an older undo if the operator saw the newer one parked both before and after it. The trials were not run again: the same records were judged again.
None of the 105 then broke a promise. We had also asked for forgeries in trials that normally get none, and six of those missed one or two. In the three that we looked at, the forged table was empty.

A second reader agrees that the rule was wrong, and that the new one excuses no more than I12 here. With either sighting removed, the record fails again.
The rule still does not know that undos which share a resource's first segment keep their order across services.
