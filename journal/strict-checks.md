# Thirty checks that excused too much

A model that read the documents and the checkers listed 24 tests and rules that had been loosened, or that excused too much. Models that read later changes found six more.
The worst let any workflow end at its deadline, so a trial in which a quarter did so had passed.

**The rule now: an error's words excuse nothing.** The record must show that the cause happened, and a rule that was never tried has not held.
Every run below had the seed 636453 and 18 to 60 s of faults, on five cores that other work shared.

## The outside check

| check | what it now demands | how we saw it fail | what it found |
| --- | --- | --- | --- |
| deadline-excuses-starvation | Faults and full rates took half of the attempt's time, and at most 5% of a trial ends so | two forgeries, `test_rules.py`, and real runs | [crowded-drains-only-by-deadlines](bugs/crowded-drains-only-by-deadlines.md), which is open. Nothing accounted for 575 of 576 deadlines in `crowded`. A convoy in `two_databases`, below |
| unchecked-still-passes | A promise with an untried rule has held "in part", and a whole run then fails | `test_rules.py` | No whole run was made |
| undo-rule-widened-and-rejudged | Undos that share a first segment keep their order. No two services' tools shared one, so a swap does in `outages` | `test_rules.py` | Nothing in a new run of `outages` |
| parkings-excused-by-their-words | A recorded fault, restore, `give-up` or count of answers. A doubt was seen parked, or follows a fault and a call that the service had | five forgeries | Nothing. At first every doubt had to be seen parked, and one in five of `single`'s never was. We think that its worker's late answer settled it, and did not trace that |
| a-tenth-is-checked-as-15-percent | A tenth and one second, counted from when a writer waits. Only a turn that joins the first of its group needs no rest | forgeries with no rest, and with a ninth | Nothing in 12 turns |
| D14b's excuse | Only the probe's own wait for a late commit excuses it, and the rule is then untried | `test_rules.py` | Under load the probe was excused five times of five, so those passes had shown nothing. The new trial `one_database_down` tries the rule, and it held |
| the replays' `--inexact` | Each replay is first run without it, and must name it if it stops. In the new trial `lost_exactly` it must not stop | not seen to fail | Nothing: 97 commits were replayed exactly, and the default stopped twice in `lost_commits` |
| records-and-forgeries-have-gaps | A process has no more unfinished events than kills. A forgery that finds nothing to spoil is named, and fails a whole run | `test_rules.py` | Nothing |
| rules-leave-out-the-failing-case | **In part.** The case `higher_rival` has a rival on a higher timeline. The simulator still has no two promoted standbys, and no second database beside an old primary | three forgeries | Nothing |
| outside-probes-dropped | **In part.** A killed gRPC caller, an add that passes 2^63, and `resolve-prepared --replica` have probes, and docs/python.md asserts a repeat's value. A newcomer that dies in a move has none, and that page no search | not seen to fail | Nothing |
| workloads-changed-after-failures | `shared_rate` asserts that its backlog lasts. The locked object has a twin that gets the random 429 too. The 429 outside `retry_statuses` is [a known issue](bugs/429-parks-a-keyless-effect.md) with a test. The shipper's old dice were not restored | a forgery | Nothing |
| recovery-trial-omits-hard-cases | **Not done.** It needs an operator who settles deciders and blind writes | | |
| cases-are-quiet-and-python | **Not done** | | |
| b4-has-no-rule | **Only recorded,** since its cure is work on speed. B4 stays "not checked", and fails no run | | |

## The simulator and the bench's checker

Each mutant was built with an overlay, and was not kept.

| check | what it now demands | how we saw it fail | what it found |
| --- | --- | --- | --- |
| sim-outsider-avoids-promised-reads | The other program locks any row, and is refused only what the real guard refuses | seed 26000000001482, one of 750 | [promise-ignores-a-database-it-only-reads](bugs/promise-ignores-a-database-it-only-reads.md), which was open, and now has a scenario too. `sluice sim` fails on it and names it. The tests of fixed seeds only log that one failure, since any change can send one of them there |
| sim-accepts-an-old-primarys-rows | A deposed server's rows explain a refusal only if it showed them to the attempt's own gateway, before that had its next heartbeat | a gateway that reads a server which only another still uses: 1 seed of 150 | Nothing |
| settling-limit-stretched | A flat two minutes | the scenario of [approvals-in-series](bugs/approvals-in-series.md) | Nothing in 1,650 seeds. A large sweep will meet that bug more often |
| replay-seeds-narrowed | Failovers meet changes of configuration. A commit may be kept back only if the log has changed a tool that it used, and the operator then makes its writes. Stages keep their rivals. A stale scan is as before: the simulated database judges it, and it must once have held | a replay that stops at any change: seed 17000000000085 | Nothing. Our first rule took any edit that was ever written, and missed the mutant. The second took the configuration at the commit for that at the seal, and failed two sound seeds |
| no unread refusal, no plain retry | Half of the stages after effects ignore refusals, and must be parked. Half of the purchases that have lost their holds are first retried plainly | a seal that needs no reading: 5 seeds of 100. A retry that always waives the hold: 2 of 40 | Nothing |
| failing-seeds-have-no-test | Mended earlier: both seeds are in `foundBugs` | | |
| fewer-and-fixed-seeds | **Not done.** Fresh seeds can meet two open bugs, so they gate no merge. `-race` and `TestSeedsWithTwoDatabases` are as they were | | |
| rate-check-lets-effects-starve | A rate excuses an effect only until twice as many have gone as could be ahead of it. 429s are at most 100 and a tenth of what was taken | two tests in `rate_test.go` | Nothing in `throttled.toml` at a twentieth, with learned rates: 1.1% and 2.6% |

The other program's new locks sent the forty crowded seeds another way, and none of them then grew an open batch. They are played as before, and `TestAnOpenBatchGrowsAtASlowDatabase` demands that path.

## Other tests

| check | what it now demands | how we saw it fail | what it found |
| --- | --- | --- | --- |
| the scripts' workers | A script prints each empty answer to a Take | seven scripts failed until they had those lines | Nine such answers, each after a lost attempt or a raised level. We did not check that each is needed |
| `FuzzCommands` | `TestLongRandomScripts` plays 3,000 bytes, outside the fuzzer's limit of time | not seen to fail. Its checks are the fuzzer's | Nothing in nine scripts. CI plays three |
| default-path-is-not-covered | **In part.** The missing canceller has a twin with rationing. In `noSecondSession` a slow request excuses a lock only until the next probe, though still any rationing | not seen to fail | Nothing. A folded twin of the slow lane was dropped: a check that sleeps keeps its table from folding |
| `finished_upgrade_is_not_on_disk.py` | **Unchanged.** 0.2.0 cannot be mended, and the script follows the refusal's step until the data opens | | |
| idle-abort-moved-to-a-fake-clock | **Not done.** It needs a change of the gateway | | |
| first-wave-bound-raised | **Only recorded,** since its cure is work on speed. The bound is 150 ms where it was 100, and the system takes 116 and 135 | | |
| starvation-test-cannot-fail | See [long-transactions-starve](bugs/long-transactions-starve.md) | | |
| expired-hold-shop-changed | See [purchase-parked-with-no-rival](bugs/purchase-parked-with-no-rival.md) | | |

## Trials that the fixes had broken

| trial | why | now |
| --- | --- | --- |
| every load trial | A gateway without tokens refused any function that has resources. That was the system's fault | It had been mended meanwhile |
| `strangers`, `cases_queue` | A cluster that has run workflows needs an heir to their ids before it takes tokens | Each has one more token, with `--owner ''` |
| `promised` and the shipments | They ran only the collections' SQL from `tools check`, and not the guard's | They run all of it |
| `rescues` | After a recovery, `resend` [leaves a purchase whose hold has expired](after-a-lost-history.md), so ten stayed parked | Its operator asks the venue, and retries. That is a step which 0.3.0 did not need |

The case `fair_keys` failed six runs of nine, each time with two of the flood before the lone workflow. It submits just after a worker has left, whose last Take can probably start the first of the flood before the lone one exists.
It now waits until that worker's lease has gone, with the same rule, and passed five of five.

**A wrong guess.** To have D14b tried under load, we first froze a database up to four times in `two_databases`. That kept the load on for over twice as long: a tenth of its workflows met their deadlines, and it drained in 173 s of its 150.
The trial has its one freeze again. `folded` then passed.

**`two_databases` still failed, in its one run.** Nothing accounted for 179 deadlines among its nearly 10,000 workflows. When the faults ended, 449 of the 1,000 oldest attempts were waiting for `(unnamed rows of db)`, some for 38 s.
409 waited for one workflow in its tenth repair, which held that claim and waited for the other database's. That claim is new since 0.3.0 (40b531a5). We did not compare with a run that lacks it, and the convoy has no test yet.
