# Tests that were changed, and whether they are as strict

A reader who wrote none of them went through the older tests whose limits, timing, workload, seeds or expectations changed after 439312c. Where there was doubt, the code was broken on purpose.
Commits 2940d225, de238028, 636fcb2f and 33f2c39c were read separately. No stricter test found a fault in the system.

## Those that had become laxer

| test | what it missed | now |
| --- | --- | --- |
| `readLocks` in `pgdriver` | It looked only at a long attempt, which is never pipelined. With no row lock in a pipelined read, the whole package passed, and the old test failed | `quickReadLocks` holds a pipelined intent in its `COMMIT`, and fails on that break |
| The second start of `pgdriver`'s checks | A driver that rationed without cause excused itself, and 61 checks started over without rationing | There is no second start unless the lane has spent the time of one first attempt. About 60 checks then fail on that driver. The first failure is logged. With six cores, no check of the sound driver started over |
| `slowStream` in `pgdriver` | Once the rest of the batch had taken 250 ms, all the quick intents could be rationed | One may be for each 250 ms. They now differ, since the lane takes equal intents for one |
| `TestOneTokensOpenAttemptsCannotKeepAllOfAGatewaysMemory` | Its bound rightly went from a quarter to a half, but nothing then pinned the quarter at which new workflows are refused | `TestATokenBeginsNothingOnceItKeepsNearlyAQuarterOfTheMemory` does, and fails if that limit is doubled |
| The outside check's rule for a call that is listed while it is resent | Such a call is documented, so the old rule was wrong. But the new one would have let a call be listed at its first failure, and no forgery tried it | It must not be listed within half of `retry_timeout` of its workflow's start. Each of the two rules has a forgery. Whether an older undo waits for the call is left to the script `overdue_call_is_listed_and_resent` |

## Those that are as strict

| test | verdict |
| --- | --- |
| The bound of `slowStream` that grows with time, and its namesake in `TestPostgreSQL` | The share is of time, so a fixed count was wrong. Both fail without rationing. `TestASlowKindGetsAQuarterOfTheLane` pins the share on any machine |
| `lockedRow`, `fullDisk` | They fail if the driver forgets locks, or blames a full disk on the intent. `fullDisk` now has both a disk that fails one workflow and one that fails all |
| `deadlock`, `slowIntents` | Their verdicts are unchanged. Old and new alike pass with a lock time-out of 2 s, or with no memory of waiting intents, since the canceller and the accounts of slow kinds then do the same job |
| `TestPostgresBacklog` | In `make test` it was marked so that it could not fail. It now can, in `make test-full-load`, which this reader did not run. CI's `TestADeclineKeepsNoClaimOnARecordWhileItsLedgerAnswers` fails if the claim is kept |
| The stubs' time-out of a minute | The tests that wait for a time-out keep the old one. `TestLargeQuotedResultsDoNotStopAGateway` fails without `maxReferencedBytes` |
| `TestARepairDoesNotUndoACallBeneathOneThatIsInFlight` | Either order is serial, and the order's final status is now checked too. Neither the old form nor the new fails without the latch any more, since the repair keeps the third call. `TestAnUndoWaitsForTheCallsThatAreUnderWay` does |
| `TestDeclaredFunctionsAreBoundedAndCanBeForgottenTogether` | Only its worker changed |
| Three tests in `internal/gateway` whose ledger now numbers its refusals | An equal refusal needs no repair. All three fail on the mutant `refusal-outlasts-a-yes` |
| The tests of refunds behind an unanswered call, and two deleted scripts | They wanted an order that D8 forbids. The tests now also want that no refund passes the failing call, and two have names that say what they check |
| The scripts of a retry behind a parked refund, and the SDKs' tests of defaults and of `undefined` | They follow documented changes, and their expectations are as exact |
| The reproductions' waits of 60 s | They are stricter. A time-out of 5 or 20 s used to pass as a refusal, and now a time-out fails, as does a refusal for another reason. The same holds for the hostile tests that returned early |
| The audit's `approvals` and `consent` | A yielded call used to be made again in a repair, which this rule skipped. Each round is now checked, and the debit must still stand once |
| The audit's `turns` and `shortcuts` | Admission's floor of 128 and the cold read are older than 1ecd375, so the probes were out of date. The overtaken read must still not commit. The audit was read, and not run |
| The simulator | No pinned seed was dropped, and 585077320448 is back in `foundBugs`. The exceptions in its checks apply only to the new tools with holds that expire. The open bug's test has 200 dice in place of 20 |
| The mutants' limits of 10 and 12 minutes | A suite that runs out of time is unclear, and never counts as a catch, so a longer limit excuses nothing. Three mutants with new patterns were run, and caught: `commit-without-a-verdict`, `lease-ends-an-intent` and `pg-lost-sessions-are-final` |

## Newer tests that failed on a starved machine

Seven copies of `pgdriver`'s tests ran at once on three cores, under the race detector, and two failed once each. These changes have had no second reader.

- `caughtSlowStep` slept in its trigger's first run. If the first attempt ran out of time before that, the long one slept. It now sleeps under a first attempt's time limit only.
- `absentUnderOwnLock` got `BUSY`, since a cancellation was answered too late to show whose lock it had met. It and `readUnderOwnLock` then sent such an intent again, which a second reader found too lax. [The driver is fixed](bugs/own-lock-unseen.md), and they no longer do.

## The simulator's check of a lapsed approval

Seed 4261580002929 failed with "is told that it was not approved in time". The system was right: the request had ended at a deadline that its caller chose.
A worker with an old grant then began another attempt, which never asked, and was told the workflow's last word. The check looked for that word's request only among later attempts.
It now takes the workflow's last request, whichever attempt made it, and as before does not judge a request whose caller chose its deadline. A second reader found it as strict.

## The tests that the last fixes changed

A second reader, who wrote none of these changes, compared each test with its earlier form. The code was not broken on purpose for these.

| test | verdict |
| --- | --- |
| `test_an_argument_has_only_the_fields_that_were_set`, in fd5ef284 | It is weaker. Its model had `active: bool = True`, which had to arrive unset, and now has an empty list in its place. Such a field now arrives as set, which the README lists as the open bug [made-default-arrives-set](bugs/made-default-arrives-set.md). That bug's test had only a random default, so the reader added `TestFixedDefaultArrivesSet` for the case that was dropped |
| `test_the_tag_of_a_union_and_the_name_of_a_resource_are_sent_though_unset`, in fd5ef284 | It is as strict about the resource's name. Its defaults became `None`, because any other would now be sent anyway. But it is weaker in that it no longer shows that an unset empty string is left out. That string is now sent, which no known issue said plainly, so the reader listed it as [empty-string-arrives-set](bugs/empty-string-arrives-set.md), with a test. The same file's test of searches only gained cases |
| "An argument that names a resource has one spelling" in `values.test.ts`, in fd5ef284 | It is as exact, but expects less of the SDK. With an asynchronous schema, another spelling used to be mended, and is now refused with the right one. That is no wrong answer, so it is listed as a cost of [the fix](bugs/async-schema-reorders-calls.md) and not as an open bug |
| `TestOnACluster/other-attempt`, in 59044aad | It is stricter. Its last commit used to expect `committed`, which was [the bug](bugs/mcp-committed-with-other-arguments.md). It now expects `too_late` and the reason, and still checks that only one booking was made |
| The scenarios' `pause`, in 65a2e8e7 | It is as strict. A host that has ended used to fail the test by a time-out, and now fails it at once |
| `TestAResendSpeaksOnlyForTheLatestRecoveryOfAHome`, in 2e94dbfe | It is as strict. Two cases expected a resend that was [the bug](bugs/resend-after-a-quick-recovery.md), and now forbid it. Two new cases pin both outcomes for a home that was cut off. No case expects a resend after the same home is recovered twice any more |
| `TestABusyRowStarvesNobody`, in 2b4a5473 and 7b948b56 | It is weaker, since the fix that it guarded was undone. Its mark lets it pass or fail, so it cannot fail CI, and would not announce a cure either. The README lists [busy-row-starves](bugs/busy-row-starves.md) as open. `TestALockThatChangesHandsHoldsUpNobodyElse`, which has no mark, guards what the undo restored |
| The same test and `TestOneSessionsTransactionsStarveNobody`, in 36356d48 and a746c724 | A second fix took their marks off, and its undo put them back as they were. The tests of that fix went with its code |
| `decideUnderOwnLock`, in d00de1d9 | It is stricter, since an intent is sent again only if it was rationed |
| `withoutCanceller`, in b2bfb88d | Its expectations are unchanged, but it now runs without rationing. So it does not show how long a workflow waits for its long attempt while the canceller fails |

## The simulator's deadline for a service with a lookup

Seed 4319627867641 failed with a wrong read. A gateway's clock was 3.6 s ahead, and a service applied a request that came 1.3 s after its logged deadline, when the call had been resent and undone.
The simulated driver told the service a deadline by the gateway's own clock. The HTTP driver sends the logged one, by the log's time of day, and the simulated driver now does too.
A second reader checked that against the drivers and the trace, and found the simulator as strict.

When the fix of [decline-joins-a-later-commit](bugs/decline-joins-a-later-commit.md) was undone, its test was marked as expected to fail.
`TestNoRunCommitsOnARefusalThatItsDeclinesCheckHasCaused` lost its case with a record, in which there is no refusal any more. Another test now asserts that.

When the check of a decline [stopped making calls again](bugs/decline-commits-on-its-own-undo.md), these tests in `internal/gateway` changed:

- `TestADeclineDoesNotRestOnARefusalThatAnotherProgramHasLifted` and `TestADeclineEndsThoughItsReadLiesUnderACallWithAFreshRequestID` no longer expect a repair where nothing has changed.
- `TestADeclineWithAFreshRequestIDIsRepairedIfItsRefusalIsLifted` and `TestADeclineDoesNotRestOnWordsThatALaterPassFindsChanged` relied on that repair for their second run, and now get it from a changed read. `TestADeclineEndsThoughALaterCallIsRefusedOnceAnEarlierIDIsGone` makes its change in the first run.
- `TestNoRunCommitsOnARefusalThatItsDeclinesCheckHasCaused` has another program change the read, since the function no longer meets the refusal without that.
- The body of `TestAPersonWhoSaysNoIsNotAskedAgainThoughOneOfTwoReadsHasAVersion` is now `TestAWorkflowEndsWithItsOwnErrorAfterANoThoughOneOfTwoReadsHasAVersion`, and is still expected to fail. The old name checks what it says.

A second reader found those as strict, with two remarks. In `TestADeclineWithAFreshRequestIDIsRepairedIfItsRefusalIsLifted` the later read now has a fresh id, since otherwise the second run's refusal comes last and is rightly spared.
And `TestADeclineEndsThoughALaterCallIsRefusedOnceAnEarlierIDIsGone` no longer has a change at a later pass, which `TestADeclineDoesNotRestOnWordsThatALaterPassFindsChanged` has.

Two tests of the guard were new with that change, and a second reader found them weaker after the next. `TestARunThatMakesTheUndoneCallAgainMayCommit` lost its fresh request id, since [such a run now fails](bugs/decline-guard-counts-another-call.md).
`TestNoRunCommitsOnARefusalThatItsDeclinesCheckHasCaused` declines with another reason, since a run that gave the first reason again was then believed.

That excuse [has gone](bugs/decline-guard-same-prefix.md). So the second run of `TestADeclineDoesNotRestOnAnOpaqueReadThatAnotherProgramHasChanged` now opens the order that its first run opened, and still must end with its own error.
A second reader, the tester of that fix, found that the old test was not wrong: it asserted what the documents then promised, and the behaviour was changed on purpose. The new form is as strict for what its name says,
but no longer had a next run with fewer calls after another program's change. That program now gets another answer, so the old form is back as a third case, which expects `SERVICE_FAILED`.
`TestARepairedDeclineWithFewerCallsEndsWithItsOwnError` keeps the old expectation, and is marked as [an open bug](bugs/decline-guard-fails-a-rightful-run.md).

## The list of unset fields

The fix of [made-default-arrives-set](bugs/made-default-arrives-set.md) adds a member to the arguments that `Signature.dump` returns. `test_unset_fields_are_sent_if_only_they_tell_a_union_apart` now expects it,
and `test_the_tag_of_a_union_and_the_name_of_a_resource_are_sent_though_unset` compares the arguments without it. `TestAnOlderWorkerIsNotGivenTheListOfUnsetFields` sets the worker's new flag in place of `completes`.

## Two scenarios that called a function with no worker

With the fix of [unchecked-without-a-worker](bugs/unchecked-without-a-worker.md), such a call waits for a worker. `a-caller-without-the-code` and `workers-disagree` stopped the function's last worker before the call.
They now stop the worker between the call and the commit, so each still commits while nobody offers the function, and keeps every assertion.
At first they did so as a plain caller. The second reader, a tester of recent fixes, found that this lost the coverage of an SDK's caller, so both use the Go SDK again.
They pad the arguments, so that the SDK sends the call at once. A call that an SDK answers by itself is checked at its commit, which then waits for a worker: `TestAHeldCallIsCheckedWhileItsFunctionHasNoWorker` covers that.
`a-caller-without-the-code` had also lost its check that a client which connects after the last worker has gone still sees the functions. It makes that check again, after the commit.

## A private id in a submitted input

`TestPrivateIDInAnInputIsRefused` was expected to fail, and asked for one remedy, that `start` refuse the input. [The fix](bugs/workflow-input-default-made-anew.md) accepts the input and runs its steps again.
The test is now `TestNoStepIsReusedWithAnotherRunsPrivateID`. It submits the same two inputs, and requires that each commits with one id in both its step's result and its own. It fails without the fix.

A second reader, a developer who did not write that change, found the new test as strict about the wrong commit, since it compares the two ids themselves. It no longer asks for a refusal at `start`.
A tester read that change too, and found the test as strict on the promise: it has the same two inputs, and it fails at dda6b0bf.

Since the fix of [fingerprint-asks-for-ever](bugs/fingerprint-asks-for-ever.md), a workflow with such an input may not pause after a step. So that test now gets its second run from a retryable error in place of a pause.
So do the inputs that cannot be compared in `test_a_step_is_reused_only_if_the_input_has_been_loaded_as_the_same_value` and in its TypeScript twin. Their expectations are unchanged, and all three fail if the keys of steps leave the fingerprint out.
`test_every_process_gives_an_input_the_same_fingerprint` now also requires that its input may pause.

A second reader, a developer who did not write these changes of 5d38c851, found them as strict as before. Each test keeps its inputs and its assertions, and the retryable error forces a second run as the pause did.
With the fingerprint left out of the keys of steps, the three tests fail. With one fixed fingerprint for all inputs that cannot be compared, the Python and TypeScript tests of such inputs fail, so a retry does reuse steps.
`TestNoStepIsReusedWithAnotherRunsPrivateID` shows its bug at dda6b0bf both as it was and as it is. The test of the fingerprint in every process has only gained an assertion.

## The tests that wait for a mail to be parked in doubt

The fix of [retry-after-a-cut-connection](bugs/retry-after-a-cut-connection.md), in 44388836, cut the mail service's `timeout` from a minute to 10 s in four tests of `internal/lab/stub`. A second reader, the tester of that fix, went through them.

| test | verdict |
| --- | --- |
| `TestAProxys503IsNoProofForAServiceWithoutKeys`, `TestAStored500IsParkedOnceOtherRequestsAreAnswered` and `TestAJobThatIsHandedBackRemembersThatItMayHaveBeenSent` | They were right, and their timing should not have been changed. They only wait for the mail to be listed, which the fix had put off for a whole `timeout`. They are exactly as they were again, and the system now lists such a mail within 10 s |
| `TestAnEffectThatItsServiceKeepsTurningAwayIsParked` | It was wrong, since it retried the mail at once, while its service might still be at work on it. It keeps the `timeout` of 10 s, so that its retry comes after that, and it checks all that it did before |

That commit also changed four tests of `internal/node`, in `history_test.go`, `homebackup_test.go`, `poison_test.go` and `restoredwaits_test.go`. A second reader found that they had been wrong, since they resolved an effect
within the time-out that follows a restore. They now wait for that, and are stricter: three of them also check the reply, which they used to ignore.
That reader found its two changed tests of the relay, `TestTheDoubtAboutAnotherRelaysRequestLastsUntilItsDeadline` and `TestTheDoubtAboutARequestThatWasCutOffLastsUntilItsDeadline`, as strict as before.

## The tests of spare holds

When the fix of [spare-holds-run-out](bugs/spare-holds-run-out.md) was taken out, its three tests in `internal/txn` were marked as expected to fail, and its two tests in the relay went with their code.

## The tests of kept times and of copies

A tester of recent fixes was the second reader of 8d005105, and tried the behaviour of b12c7db2.

| test | verdict |
| --- | --- |
| "a time that a function has not changed keeps its stored text" | 8d005105 had made it laxer, since it expected a bare day to be respelled. That hid [untouched-naive-time-is-shifted](bugs/untouched-naive-time-is-shifted.md). The test is exactly as it was again |
| "a changed copy counts only if it is set as its own record" | b12c7db2 had it expect a refusal where the caller goes on with its old object, and a commit where a copy is changed after its `set`. The tester found the refusal to be as documented, and found two losses that the test missed. It now has [both cases](bugs/set-after-a-copy-is-refused.md), and has lost none |

## The probe of agents

Commit 7cbd1ddd keeps the only worker of the probe `agents` alive until its undos have been judged, since a hosted undo needs a live worker. A second reader, a developer who did not write that change, read it and found the probe as strict.
The workload, the faults, the limit of 240 s, the 10 s for each undo and every judgement are unchanged, and the worker must still exit with 0. The faults now stop when the worker prints its last line, and not when it exits.
So no fault falls on the worker's shutdown, and the probe no longer demands that every undo has been made by then, which nothing promises.

## The tests of a record that is found

The fix of [search-misses-its-own-statement](bugs/search-misses-its-own-statement.md), in 91c14b54, changed the error that "a record that is found does not undo the call" accepts, in Python and in TypeScript.
A second reader, a tester who did not write that change, found both as strict. Each keeps its workflow, still requires a stock of 4 if that commits, and still accepts only one error, which now comes at the search and not at the write.
The Python test passes with an add and with a statement, and with a statement it fails at dda6b0bf, with a stock of 10. The TypeScript test was only read. Neither now reaches the SDK's own guard of a record that is found after a statement, which a cluster at level 2 still relies on.

## The test of a search after a trigger

The fix of [search-misses-its-own-trigger](bugs/search-misses-its-own-trigger.md) replaced `TestASearchSeesWhatItsOwnWriteHasTriggered`, which was expected to fail, with `TestASearchDoesNotMissItsOwnTrigger`.
The old test required the search to find the trigger's record. The new one requires a final refusal of that workflow and of eight like it, with nothing written, so it too fails on any commit of the wrong answer. No second reader has checked it yet.

## Searches in the outside check

Since that fix, a workflow of the trials `database` and `wild_database` was refused if it searched after `pg_order`. The checker took that for an ending on purpose, since the error begins like that of a read after a held write, and so those searches were no longer replayed.
Such a workflow now makes the same calls with its searches ahead of its first `pg_order`, and a wild one that has both is not shuffled. The checker excuses only the older error, so a search that is refused is a violation.
A tester made this change, and a developer was its [second reader](outside-check.md#changes-to-the-check-after-a-failure).

With it, `database`, `wild_database`, `wild`, `holds` and `retyped` passed at 4780903a with 18 s of faults each, and 14,738 of their 20,779 workflows committed. So did the probes `columns`, `trigger`, `strangers`, `large`, `declines` and `renewals`.
An earlier run of the old workflows, three trials at once on seven cores, showed the refusals. It was overloaded, and was stopped before it gave a verdict.

## The tests of three fixes that were undone

A second reader, a tester who wrote none of these changes, read them, and ran the marked tests without their marks. Each fails for the reason that its bug gives. All the tests that were changed or removed are newer than 31b9ab33.

- 95612089 marked two tests of [renewal-takes-a-neighbours-seat](bugs/renewal-takes-a-neighbours-seat.md) as expected to fail, and left their bodies alone. The model of the hall has a new refusal, which only a new test turns on.
  A new passing test keeps the part of the first that still holds, that both buyers buy. They are as strict.
- 60c7d342 removed `TestARenewalThatIsAnsweredWithTheOldHoldIsRefused`, which tested only the field and the key that went with it. It marked the test of [same-hold-counts-as-renewed](bugs/same-hold-counts-as-renewed.md), and kept one of its three cases.
  The other two, an unanswered purchase and refused undos, fail today in the same way, so no passing check was lost. But that test is now narrower, and a fix should bring those two back.
- 0794b4f9 marked `TestAReadThatFailedIsValidated`, and left its body alone. It replaced `TestAReadThatFailedIsMadeAgainAfterAYes`, which required a repair after a yes although the read still failed. That was [itself the bug](bugs/failed-read-asks-for-ever.md), so the test was wrong.
  One new test requires a commit there, and a marked one requires a repair if the failure has really ended. Together they are stricter.

## The services of the sound calls

8ef3f1eb gave the services in the script of [sound-calls-wait](bugs/sound-calls-wait.md) their own process. A second reader, a developer who did not write it, found it as strict by reading: the calls, their timing and the limit are the same.
The old script was wrong, since 6,000 callers shared a process and a queue of 1,024 with the services, so it also timed its own delays. The reader did not run the old script.
The new one, with only its ports changed, passed once with every charge at 0.0 s, and left no process. With `passesBreaker` returning false it had not ended after 30 s, and the reader's limit was 35 s. So the reader has not confirmed that it fails there.

## Undos that come late

With the fix of [spare-hold-outlives-its-undo](bugs/spare-hold-outlives-its-undo.md), the configurations of the tests, the simulator and the outside check state `late_undo`. It is `"skip"` for the venue with carts, and `"send"` elsewhere.
The tests of `internal/txn` that stand in for a relay follow that statement, and compute keys as a relay does. The three whose venue's undo names the seat state `"skip"`.
`TestAPurchaseIsNotParkedBecauseOfItsOwnHoldWhoseUndoWasRefused` now wants the refused undo to be parked, and still not the purchase. No limit, timing or seed has changed.

A second reader, a tester who did not write that change, found no assertion, limit, timing or seed weaker, but objected that `"send"` was untrue in four files.
In `internal/node/known_limits_test.go` the undo named the seat, and both `TestKnownLimitAPurchaseIsNeverSentIfItsHoldExpires` tests failed half-applied with `"skip"`, since that shop never ends a hold.
In `fresh_ids_test.go` and `futile_test.go` of `internal/gateway`, and in `clock_step.py`, it named no hold. A developer found a fifth, `TestAHoldCannotCeaseToExpireWhileItIsPending`, which named the seat.

All five undos now name an id that their service gives to one hold only. The shop still refuses a second hold and never ends one, and it also refuses an id that it does not have. No assertion, limit or timing has changed.
So those two tests say nothing of a venue that releases by seat and never ends a hold. Its purchase is parked, which is [a recorded cost](bugs/late-undo-releases-a-neighbours-seat.md#cost). No second reader has checked this correction yet.

Since the fix of [slow-undo-releases-a-neighbours-seat](bugs/slow-undo-releases-a-neighbours-seat.md), the venue with carts in `internal/lab/stub` gets no undo at all, because its `timeout` is longer than its `lifetime`. Its tests are unchanged.
They no longer show that an undo which would also name the new hold is withheld, so `TestAnUndoThatIsInTimeIsNotSentIfItWouldNameTheNewHoldToo` in `internal/gateway/relay` now does.

**A second reader** read both changes as a second reader, and did not run them against mutants. fd9271c7's test is as strict against wrong commits. It no longer demands that the search find the trigger's record, which the old test, expected to fail, did; it demands a final refusal with no order written, for nine workflows that include the old one, and nine that must commit. c13785be's withdrawn-setting tests are stricter: they allow one run and no retry, demand 49 where a refusal also passed, accept only "would undo that" beside a function, and read the stock afterwards. test_a_tool_that_is_not_listed_cannot_overtake_a_write is as strict: it demands a stock of 97 in place of an error, and keeps its (10, 7) with the tool unlisted.

**A second reader** of the latest of these changes reports as follows. All of those tests pass at 5b327330, in Go, Python and TypeScript.

**A second reader** found the changes justified. 48db1046 marks test_only_an_indexed_time_that_is_assigned_is_respelled and the Python case equal_time_is_assigned as expected failures, with their assertions unchanged. Both came with the fix that it undoes, and the README lists the bug again. 15d449f0 replaces the test of a refused read and of a write to both names with one in which the name wins. That asserts less, but it is the behaviour of ac2fae30, the README lists it, and TestAliasIsAddedBesideAName keeps the bug as an expected failure. The other six commits only add tests, among them an expected failure for a Go tag in another case, which the README lists too.

**A second reader** checked 1a07efd2, and found the tests as strict as before and no declaration false. No assertion, limit or timing has changed, and each of the five undos now names an id that its service gives to one hold only. The shop still refuses a second hold and never ends one, and it now also refuses an unknown or used id. The changed Go tests pass, as does all of internal/gateway, whose shared rig now answers every expiring hold with an id. Both TestKnownLimitAPurchaseIsNeverSentIfItsHoldExpires tests still fail half-applied with "skip", so they still depend on the late undo. clock_step.py was read and not run. The journal states the coverage that is lost, of a venue that releases by seat and of the venue with carts.

## A simulated service took back its answer

Seed 4163711204450 failed at 481e77b8, because a run was refused a call that no state refuses. A keyed service had accepted that call, and its answer was lost. The attempt aborted, and the call was listed as overdue while it was still being resent.
The simulated operator then voided its key, and the service refused the next resend, although it is declared to repeat its first answer. The gateway passed that refusal on to the run, which could no longer commit.
That service now repeats an answer that it has given, even for a void key. No check or limit has changed, and the seed is among `foundBugs`.

**A second reader** found all four changes justified. In the trace behind ce9a35e9, the service accepted effect 46 at 1.217 s, and another attempt of the same workflow committed at 2.102 s, which ended the calling one. Only after 2.433 s did the operator void the key. The effect was resolved as done, its undo was granted at 2.469 s, and the refusal reached the ended run at 2.501 s. A keyed service that refuses a key which it has accepted breaks its declaration, so no bug of the system is hidden. A void key with no remembered answer is still refused, no check has changed, and the seeds of foundBugs pass. dfc407fa takes out two seeds and marks one test, all of which came with the fix that it undoes. That test's assertions are unchanged, the README lists the bug, and a new test guards against the regression. The suite is weaker by just those seeds and that test, and as strict as at ac2fae30. 1c39f482 replaces a test that came with the undone part of 43daf300, and the new one demands an abort with nothing committed. No test now shows that a replaced answer commits, which it did at ac2fae30 and which is a listed known issue. 0ee014e1, the only change to the stub's configuration, drops late_undo only from the file for the last release, which has no such key, and changes no assertion or limit.

## Two checks that failed now and then

**`TestRecords` in internal/gateway/driver/httpdriver** once failed in `make test`, because its service saw two HTTP/2 connections. net/http hands out a new connection before it pools it, so the next request can dial a spare one.
On one core that happened in 86 runs within 40 s. Over HTTP/2 the test now counts the connections that carried a request, and it then failed in no run within the same time. Over HTTP/1.1 it still counts every dial.

**The simulator's `checkLapse`** failed for seeds 2833583228111 and 2833583303266, as it does at ac2fae30. An attempt that had lost its lease was told its submitted workflow's last word, that a later attempt's request had expired.
The check timed that from the stale attempt's own commit. It now times it from the later attempt's request, and its limit is the same.

**A second reader** found both old checks wrong, and no bug of the system hidden, from the code and the first seed's trace. An early expiry is still caught. The test of HTTP/2 no longer bounds the dials that go unused.

## Three tests of pgdriver, and the timing of a lowered lifetime

28b68a7c changed three tests that failed when a statement was slow, as [flaky-tests.md](flaky-tests.md) tells. 25e778ce gave `lowered_lifetime.py` a longer time-out for its service, and a longer deadline for its second workflow.

**A second reader** found all four changes justified, and no bug of the system hidden.

- With a slow first insert, the old test of identity columns failed six times of six, because the driver rightly refused to change an identity. The new one passed six times of six, and wants the same verdicts and the same generated value.
- With a slow write, the old test of too many connections failed five times of six on a `BUSY` for a lock, which is no final refusal. The new one is a little looser: it would not notice a needless `BUSY` for a lock that passes, even in its fast case. It still wants `BUSY` with 53300, then `ACCEPTED`, and the write applied once.
- The test of the pooler has the same assertions. pgconn does ask for `SyncConn` before its socket is used. The old hang was not reproduced.
- `lowered_lifetime.py` has the same check. With its new timing it failed twice of twice at 8371b97a, where its control passed, and it passes with the fix. The old limits were not shown to fail a correct system, but neither is part of what it checks.

## Ten changes against failures on a starved machine

[flaky-tests.md](flaky-tests.md) has the reasons. **A second reader** read them, and ran nothing.

- fbb4a615 took two fault tests out of the parallel ones without showing them to be wrong. That was against the rule, and both are parallel again.
- 8fdaf680 allowed any number of further requests, so a driver that ended its transaction after every intent would have passed. As the reader proposed, one is now allowed only for each 250 ms that the batch took.
- 544e926a changes no test's limits, workload or checks, but a group that keeps no leader when starved will show less often.
- 12ce72b8 is slightly weaker, since on a simulated clock any positive time for finishing passes. 984fd26c loses an incidental check that heartbeats keep a lease of 3 s under load. Neither is a fault test.
- 1da12d29, f6448226, e0ae2d45, 2de11101 and 30a1f23d are as strict as before.

## The tests that a faster CI changed

[ci](ci.md#the-fault-tests-that-changed) lists them. A reader who wrote none of them compared the old text with the new, and broke no code on purpose. No limit of a promise was found to be looser.

| change | verdict |
| --- | --- |
| fixed seeds | The counts and required paths are the same, and 220 seeds replace two sweeps of 14 s in all. But `TestAnySeeds` lacked the three newest ranges, so `make soak` never drew a seed with traces, deploys or expiring holds. It now has twelve of each |
| the fake clock | The bodies are unchanged. A child that skips, panics, races or runs no test fails its parent. These tests no longer meet a write that blocks |
| `checkptr` | The state machine starts no goroutine, and its subpackages keep `-race`. Only the first forty seeds do, and they have no homes or functions. A global that only those features share between seeds is left to `node` and `faulttest`, which run under `-race` |
| `faulttest` | It has the same plans, dialer and watchdog |
| the reproductions | Each script's numbers, comparisons and verdict were compared through its syntax tree. The verdicts are the same, but that `recalled_verdicts_crash` now fails at the first crash. The waits for starts and replies are now the launcher's |
| the audit's probes | All but those of `operations.py` were compared, and have the same limits. [Their list](one-outside-checker.md#where-each-part-went) names three cases that nothing now checks from outside. CI runs none, and two had since gone red: see below |
| the stages | The last pattern takes every package, and a stage's first shard runs all that the others do not. Only the two files with the tag `large` are in no stage, and CI did not run them before. Each TypeScript test file has a Go test that runs it |

Those two probes pinned withdrawn promises. Somebody else replaced them, and both are as strict:

- `giving_up_frees_the_followers_and_sends_nothing` wants a plain give-up refused, and makes its old checks after one that sends the followers.
- `a_preview_that_comes_back_can_be_answered` has the same calls and checks, with an `idle` of 1 s. With the old 6 s [the record rests](attended-approvals.md) for 54 s. Given that time, the old probe passed too.

Of the 1,716 Go tests at 7b7186fe, 129 names have gone:

| tests | where they went |
| --- | --- |
| 64 reproductions, and 5 runners of TypeScript's tests | the SDKs' own tests: [python-sdk](python-sdk.md), [typescript-sdk](typescript-sdk.md), [agents-contract](agents-contract.md) |
| 26 in `client` | [sdk-contract](sdk-contract.md). Three only lost `ReuseBug` from their names, and the iterator's is a case of `TestAResultThatCannotBeSentIsRefusedAtTheStart` |
| 10 of level 2 and its switch | [upgrades](upgrades.md) |
| 7 of holds | [holds](holds.md) |
| 7 of declines and failed reads | [declines](declines.md), [failed-reads](failed-reads.md) |
| 4 of old workers and unset fields | [unset-and-old-workers](unset-and-old-workers.md) |
| 3 of delays, memory and approvals | [delays-and-memory](delays-and-memory.md), [attended-approvals](attended-approvals.md) |
| 2 of strings in JSON | `parameters_test.go` in `pgdriver` |
| `TestFreshSeedsWithHomes` | `TestAnySeeds` |

## The last changes at level 4

A reader who wrote none of them compared the texts, and broke no code on purpose. What is weaker here has not been mended, unless its row says so.

| change | verdict |
| --- | --- |
| 03d3bd9d, parked submissions | Stricter, since no parking was judged before. Its four excuses go by the reason's words, and do not check that the cause happened |
| 75fab7e2, the operator's cancel and the large input | As strict. A parking is recorded before the cancel, and is still judged. The input is as large |
| 75fab7e2, too many purchases | **Weaker.** Any two holds of 6 s excuse the refusal, even from different runs, so a wrong refusal of one purchase could pass. It has since been mended: each worker records the purchases of each run, only the refused run's count, and three forged records show that |
| the simulator's settling limit, in a687169c | At least as strict as before, since `attended + 9 * blocking` is at most `10 * attended`. **It is still weaker than 0.2.0's flat two minutes,** and it excuses the very wait of [request-waits-on-an-idle-record](bugs/request-waits-on-an-idle-record.md) |
| `intent_that_is_turned_away_until_its_hold_grows_old` | As strict about the new rule. Both old stories keep their exact output, the first now for an unsent request. The old input has a third story, which wants the same effect sent again |
| `steps.test.ts` | Stricter. It wants exactly the day and the id from before the pause, and adds a default that is transformed |
| `withdrawn_setting.ts` | Stricter than the version before, as the call again falls between a function's write and its return, and 39 needs both. Unlike Python's, it does not count the repairs |

## Two databases

A second reader compared the versions of `TestSeedsWithTwoDatabases`. It checks the same promises and wants the same six paths. Its 80 seeds include the first 40, but three in five now have a more crowded plan.
So each path may be half as common as before without a failure.

## Real databases, sick nodes and rates

A reader who wrote none of these changes compared the texts, and ran nothing. What is weaker here has not been mended, unless its row says so.

| change | verdict |
| --- | --- |
| the rig's `ready`, in `stuck_admission.py` | **Weaker.** The check of admission is the same, and a 503 during probation is right. But the exception also failed a gateway that never became ready again, and that now passes. The verdict should include a bounded wait for `ready`. The other two callers already took a 503 for false |
| the probe `withdrawn` | As strict about the new rule. The rest has the same lower bound, now timed to the first sale that waits 2 s, and one further yes must still commit. The early turn has bounds of its own |
| `RATED` | The old trial was wrong, since only a status in `retry_statuses` is declared to have had no effect. The rule is as strict. But the configuration changed after a failure, D11b is narrower, and the trial no longer has a 429 outside that list |
| too many purchases | As strict. A submission's runs are recorded with no caller, so the old rule could not find them. Only the last run counts, as before. No forgery has a submitting caller |
| admission's first wave | **Weaker.** The bound went from 100 to 150 ms to fit the kept ceiling, and not because the test was wrong. It is now in `TestAGatewayThatKnowsItsCostBoundsTheFirstWaveOfAnySurge`. By [the recorded figures](full-queues.md) it still fails with no ceiling |
| `checkChain` and its generator | Stricter. An outsider's write of the same value must have an audit row, and a workflow's must have none. Only the first has a forged history |
| `check/rate.go` | The same for a service with no rate. **Weaker** for one with a rate: a single 429 excuses up to two seconds, and an effect may starve for as long as others use half of the rate. The share of 429s is reported, and not judged |
| `relay/permit_test.go` | As strict. It wants the same answers and one question about the grant. Its audit is empty, so it says nothing of auditing |
| `compareWithSerialOrder` | Looser in one case, in which both verdicts are true: a later stale step in another database may stand for a refusal. Stricter in that it checks the step. What is accepted, and the stock, are as exact |
| the three tests that run only unfolded | Their assertions are the same, but **they cover less,** since folding is the default. That is right for `TestRefusalsDoNotCutABacklogIntoShortTransactions`, which pins where the unfolded path cuts. `TestALockAbortsNobodyWithoutTheCanceller` has no folded twin. Nor has `TestASlowLaneNamesTheOldSnapshot`, which also has thrice the backlog and an older snapshot |

`stuck_admission.py` has since been given a wait of 30 s for the gateway to be ready again. The other weaker ones stand.

That reading also found four faults in the code.

| fault | what was done |
| --- | --- |
| A verdict that was held behind a joint one was answered as committed, though a failover had lost it | Mended: the relay checks the lane's last number, and not only the joint one's. An early form of `TestAVerdictThatIsHeldBehindAnotherAndLostCommitsNothing` showed it in one run of three |
| Under row security, a row that another program replaced during both locking reads was taken from an unlocked read, which could lose an update | Mended by a second unlocked read, which must find the same version. It was not reproduced, and has no test |
| A coordinator that returns alone during a joint commit holds up its own workflows | Open. The manual says so |
| Purchases are admitted by a service's rate, and not by a lower one that was learned for their key, so they may outlive their holds | [Reproduced and mended](rate-limits.md#a-rate-that-is-learned-for-one-key) later |

## The lab's own limits

A reader who wrote none of these changes compared the texts from before and after the lab gained real databases.

| change | verdict |
| --- | --- |
| `recovery`, which moved to its own file | Stricter. It has the same 5 s before, the same 90% and both short windows, and the rate must now also hold for 5 s |
| `leaseLimit` | The same 5 s. The excuse for a database that is down now covers the ledger too, which was no database before |
| `missedAGrant`, which is gone | Stricter. Those workflows now count towards the waits |
| the collector's time-outs | The same, in a function of their own |
| the bench that kills PostgreSQL | The same file, seed and assertions, in a function that a second test shares |

## Stages, snapshots, promises and open batches

A reader who wrote none of these changes compared the texts, and ran nothing.

| change | verdict |
| --- | --- |
| the simulator's `investigateLost` and `finishByHand` | Looser in one case, in which the old check was wrong: a replay may stay parked if a scan that was once accepted is now stale. That parking must be shown, and the final state is as exact. It does not check that a statement was the cause |
| `sim/stages.go` | Stricter than the version before. Bookings and mails are compared again, and an early timeout fails. Rivals are still left out under a slow `drain_rate` |
| `shipper.py` | As strict. It refuses the same fifth of the bookings, and no rule has changed |
| `TestALanePausesOnlyForACrowdedRowsNextIntent` | Stricter. Every old case wants the same time, and there are new ones |
| `same-traces.sh` | As strict about decisions. It drops only the real time at the start of a logged line |
| the scripts' `oneByOne` | Stricter, since each command is wiped after its turn, and the twin's is not |
| the folds in pieces | The same assertions. A quarter of the seeds, and a third of the rounds, still send whole batches, where all did |
| promise D29b, the tenth of the time | **Narrowed after two trials had failed to drain.** The system was changed, and no trial's limit. The promise was never released, and 0.2.0 had no such bound. But a claimant that keeps waiting elsewhere is now bounded only by its budget |

## Locks, entries in parts, rests and spare strikes

A reader who wrote none of these changes compared the texts, and ran nothing.

| change | verdict |
| --- | --- |
| the simulator's `lockForAWhile` | As strict. It has the same draw and the same second, and its guard is always true at the old call. Its new caller adds locks. Beside it, the other program now keeps off rows that a promise has only read, so those are neither written nor locked by it |
| the replica's tests, for `EntryInParts` and `ApplyInParts` | As strict. The bad batch must be left out as before, in the smallest parts, and the fuzzer still decodes every batch. `fragile` panics after its answers, and the stall still comes before the entry |
| `Test429sForSingleObjectsDoNotHoldTheOthersUp` | Stricter, since the backlog is bounded throughout. The load and the 70 s are the same. Only the locked object is spared the random 429, which no rule could have made up for |
| `wide_claim_rests` | As exact about the new rule. A quick run now gets its claim during a rest |
| `wait_elsewhere_starts_no_rest`, replaced by `brief_claim_starts_no_rest` and `outage_earns_no_more_rest_than_the_turn` | As exact: the rest's end is pinned to 100 ms. But the old story now does earn a rest, of up to nine turns. **D29b is narrower again,** since nothing bounds the share of quick claims |
| the simulator's `replicatedCaller`, and `lossySchema` | As strict. The first now also reports timelines, and the second is the same text in a constant. The simulator still has no old primary that answers |

## The shorter manual, and the gateway's split

A reader who wrote none of these changes compared the texts, and ran only the tests in the repository's root.

| change | verdict |
| --- | --- |
| `protocol_test.go` | Stricter. The same patterns run on every page, numbers are unique across pages, and each rule must be where the index says |
| `links_test.go` | Stricter, since pages in folders must be in the navigation too |
| `architecture_test.go` | As strict. The check of files' names also covers the page to which many have moved |
| `known_issues_test.go` | As strict. The same two sets must be equal, and one is read from the new page |
| the guides' tests in `sdk/scenarios`, and `TestQuickStarts` | As strict. The six TypeScript programs moved with only a comment added, and the repair's example wants the same output. A page with no block now fails. The SQLAlchemy test is new |
| the program of `docs/python.md` | **Checks less.** It has lost its assertion about a search, and asserts that a second run is a repeat, but not that it has the first run's value. `records.md` still checks a search, and the Go and TypeScript pages a repeat's value |
| `TestConnectYourOwnService` | As strict. Its script and its expected output moved to `examples/rooms` unchanged. The shipment's test is new |
| the outside case `shared_rate` | As strict. **Its workload was changed after a failure,** in which the backlog was gone before the reads began, so the case was wrong. The 200 deliveries, the readers and the rule's limits are the same. It still does not assert that a backlog lasts through the reads, so starved cores can fail it wrongly |
| the gateway's split | Nothing is lost. There are the same 2,091 test functions by name, 2,140 lines that fail a test, and 132 skips and build tags. No expected value differs, and the mutants' suites have the new package. `level3_workers_test.go` now applies its old submission straight to the log, and asserts that it was taken |

## Old primaries, placeholders and overfull lanes

A reader who wrote none of these changes compared the texts.

| change | verdict |
| --- | --- |
| the simulator's `presentStocks` | Older seeds are checked as before. **The new ones check less:** a refusal or a decline may rest on an old primary's rows while any gateway uses it, even if the attempt's own does not. Nothing bounds that to the one heartbeat that the protocol allows |
| `--trust-servers` in the outside fault `resolve_by_hand`, and in `TestResolvePreparedNeedsOnlyTheDatabases` | As strict. The flag is what the command used to do, and the test also expects a refusal without it. No outside trial tries `--replica` |
| `TestAHeldVerdictThatItsCoordinatorHasLostCommitsNothing` | Stricter. Its timing was changed after a failure, but so as to provoke that failure, and it still wants a commit |
| the tests of a poisoned entry, a recovered home, a storm and two known limits, and the drivers' conformance suite | As strict. Their workflows no longer return a placeholder, and the same calls, faults and answers are checked |
| `TestNoMorePurchasesCommitThanARateCanTakeInTime`, `TestAnOldPrimaryEndsNoSubordinateAndClosesNoLane`, `TestACallerWhoseTurnIsFarOffIsToldWhenToComeBack` | As strict: a shared helper, or a new signature |
| `keepsTwin` | Only the new tests of overfull lanes restart their twin less often |
| the bench's excuse for a 429, its recovery time, `withoutCanceller`, `noSecondSession` and `deliverAFullQueue` | Stricter |

The outside check's [format of records](outside-check.md#a-cut-off-line-ended-a-whole-run) is read [below](#the-outside-checks-records-the-recovery-figure-and-the-tests-above).

## Weaker tests that were made strict again

The section above has a second reading of some of these.

| test | now |
| --- | --- |
| `TestAFullQueueIsDeliveredBeforeItsEnd`, after 12ce72b8 | Its reader starts 9 simulated seconds late, so a short time for finishing fails it |
| heartbeats under load, after 984fd26c | `TestHeartbeatsKeepTheLeaseOfABusyWorker` keeps 140 workflows calling for 10 s on a lease of 3 s, with one attempt each. Its clock is simulated, so it does not show heartbeats that lack CPU |
| `noSecondSession`, after 28b68a7c | A `BUSY` for a lock is excused only if one of the intent's requests has really taken as long as a first attempt may |
| `TestALockAbortsNobodyWithoutTheCanceller` | It runs folded too. Only a driver that has not folded must name the missing privilege in its `BUSY` |
| `check/rate.go` | A 429 excuses the one second for which it asked, and not two whole ones |

These still stand:

- `check/rate.go` lets an effect starve while others use half of the rate, and does not judge the share of 429s.
- Admission's first wave has 150 ms. The system takes 116 and 135, so 100 needs a change of the system. So does the simulator's settling limit.
- `TestASlowLaneNamesTheOldSnapshot` has no folded twin, and `withoutCanceller` runs without rationing.
- `TestSeedsWithTwoDatabases`, the program of `docs/python.md`, the outside case `shared_rate`, and the seeds that run under `-race` are as their rows say.

## The outside check's records, the recovery figure and the tests above

A reader who wrote none of these changes compared the texts, and ran the unit tests of the first three.

| change | verdict |
| --- | --- |
| d8da11c3, the outside check's records | As strict, and stricter for a line that is cut off before a newline, which used to be skipped. No rule or limit differs. The flushes that went are not needed, since the services write through. An exception or a hang still fails the run, and a forgery that only raises does not count as caught. **Nothing compares the unfinished events with the kills,** and any text before a tab counts as one. A worker's missing record no longer raises when the outcomes are collected |
| ab4ff6e4, the recovery figure | Stricter. If no commit is late for the rate, each of the three old windows has that rate, so no recovery gets shorter. Each start that the search skips would fail too. A stop of all replicas is now listed, and still is not judged |
| bd6d6f3d, the excuse for a 429 | Stricter. No second is excused for longer than before. The part of a pause that precedes an effect's due time, in the same second, is still excused |
| 076a20df, `deliverAFullQueue` and `withoutCanceller` | Stricter. The reader waits 9 of the 10 s that are allowed. The unfolded run asserts what it did, and the folded run is added |
| 076a20df, `noSecondSession` | Stricter than 28b68a7c, and as strict as before that unless a request is slow. One slow request excuses every later `BUSY` for a lock or a ration |
| 076a20df, the heartbeats' test | It is new, and replaces nothing |

## The last fixes at level 5

A model that wrote none of these changes compared the texts, and ran nothing. It also read every line that was removed from a test or from `internal/lab` after e5696c85.

### Weaker

| change | what is lost |
| --- | --- |
| d4190cd4, `TestAllThatAListedStandbyLacksIsNamedHoweverFarItLags` | Its text is the same, but it no longer runs under the race detector |
| 803af31a, `TestSeedsWithPromises` | It got 40 more seeds after the first 40 had stopped reaching a refused second pass. All 80 must pass, which is stricter. But each path now has twice as many seeds in which to be reached |
| 803af31a and cbf0290e, the scripts of `done-is-refused-for-a-restored-tick` and `join-hears-a-commit-that-was-taken-back` | They demand what they did, but are now in `slow`, so CI plays only their bugs' Go tests. The first has its tick 6 to 66 s after it begins, where it had 4 |
| the simulator's `allowPreparing` | A new refusal failed `TestSeedsWithPromises`, so the simulated operator now follows it and lets the database prepare. Seeds, limits and checks are the same. But it goes by the refusal's words, so a needless one would pass, and the rest of such a seed has no database that cannot prepare |
| `TestIsTotal`, for [new-key-fails-after-a-grouped-count](bugs/new-key-fails-after-a-grouped-count.md) | A count by one label, with a parameter, had to be no total, and must now be one. If that parameter is the key, the label is one row's value. No test has that case any more |
| `anAgentOutlivesItsWorker` | With only the kill's lost lease it demands what it did. Each further one now allows one more refund and charge, and nothing asks why that lease was lost. Exactly one charge must still stand |

### Stricter

| change | why |
| --- | --- |
| b6976bbd, the simulator's `unguardedRead` | It let a fixed seed fail with one message, and marked a scenario as expected to fail. Both must now pass. The model's guard also keeps the reads of a database that is only read, as the real one does |
| 0b63551e, `TestAnUpgradedClusterKeepsItsIDsByDefault` | It wanted a second commit of one id, which was the bug, and now wants `FORGOTTEN` |
| 8a12ed3f, `TestNoToolOverwritesARowThatOnlyASnapshotHasRead` | One story must now fail where it had to commit, since its function can overwrite a row. A new story demands that a sound function commits, and no story was removed |
| c1b6d227, `TestACommitThatOnlyTheSurvivorHadIsNamedAndParkedOrDropped` | It wants `OPEN` where it wanted `COMMITTED`, which was the bug. The next test wants `COMMITTED` after `done` |
| ca70e2c9, `recover_commits_an_aborted_workflow.py` | Anything parked used to excuse everything. It now excuses only a reader that does not commit |
| d4190cd4, `recalled_verdicts_crash.py` | The 200 commits must wait for a verdict, and not merely be open. The longer `repair_queue` serves only to get them there, so the script no longer runs with the default |
| e69e6782, the outside trial `stages` | Its operator says `done` of a stage that had committed, as the guide does, and a refused word now fails the trial. No rule differs. The trial no longer cancels such a stage, which `TestDoneEndsARestoredStageWhoseCancellationIsRefused` does |
| `TestNoRunCommitsOnMoneyThatItSawBothInARowAndInAnAccount`, and four more that were expected to fail | The first now demands the very repair. The tests of a version in an undo (two), of a function's replaced row and of a drain's keyless neighbour keep their stories, and must pass |

### As strict

| change | why |
| --- | --- |
| 6e91100b, the simulator's `isScan` | A second pass's scan has no answer, and noting it dereferenced nil. Such a step can no longer excuse a stale replay, and is no longer left out of one |
| 1601bd1d, the simulator's `settleStages` | The same runs are excused, by a set and not by erasing what they owe |
| the simulator's `hasOtherTerms` | It is unchanged: the change was a [wrong guess](bugs/any-change-stops-a-replay.md), and was not kept. It still excuses a stopped replay if only a read's terms have changed, though such a read is now replayed |
| b6976bbd, `TestAWriterWaitsForAPromiseThatHasReadItsRow` | It installs the guard, without which its reader is now refused before the call. The guard cannot stand in for the wait, since the test wants the writer listed behind a named resource. `TestAReadThatNothingWouldKeepIsRefusedBeforeTheCall` has the case with no guard |
| 79299325, MCP's `TestTheTableOfRepeats` | The five names that it now leaves out are transactional functions, which MCP does not offer. Python's tests play those rows |
| 5889dc11, `recoverAfter` | The twin's store no longer keeps rows that the survivor had deleted. No assertion differs |
| 5d91c48c, `providers_client_rounds_an_amount.py` | Its model now sends a string when it is told to, which is an easier workload. But no fix could have passed the old one, and a rounded payment still fails the script. What cannot be mended is [an open bug](bugs/providers-client-drops-a-far-digit.md) |
| 1873b64c, `overdue_workflows_exceed_their_slots.py` | Its 4 s begin once two workflows run. The bound is the same |
| cbf0290e, `give_up_in_bulk_strands_a_later_commit.py` | It still tries the older commit first, and wants both aborted. The rest is now done by one command, and `TestAnEqualValueDoesNotLetAnOlderCommitBeTakenBackFirst` does it by id |
| the mutant `worker-drops-an-approval` | It quotes the new line, and still lets a worker that starts drop an approval |
| `TestFixed`, `TestAPutDoesNotReviveARowThatItsSnapshotHasSeen`, and the tests of a hidden cache, a bearer token, a drain and MCP's handle | A new signature, a shared helper or more cases. Each old expectation stands |
| `flow_test.go`'s seals | They stop the clock by the gateway's own rule, and not by a copy of it. No script's output differs |
| 045dcec5, `withAdd` | Its load could not take its own keys, which is now a reason not to be blind. No assertion differs |
| `kept_read_ends_before_its_writes.py` | It follows a refusal only if that came before the call and names the setting. It then runs the story again, and wants the same end. Only its set-up may take longer |
| `quoted_word_makes_a_trigger_lock_its_table.py` | It waits 60 s for the commit, and not 6. The other program's write stays open for all that time, so a lock on the table still fails it |

## The test of a poisoned entry under load

A reader who had not written [the change](flaky-tests.md#a-confirmed-commit-that-a-recovery-withholds) found the old test wrong, since the runbook withholds such commits.
The new one still catches a lost commit, but is **weaker:** it accepts needless notices, and looks at the effects only once those are resolved. On that reader's advice it now also demands that a withheld workflow is `OPEN`.

## The test of a database and a call

A reader who had not written [the change](flaky-tests.md#a-stalled-call-that-was-sent-again) found its checks unchanged, and the test slightly weaker: a call that is sent again too early now gets a 503, where it might have failed the test.

## The tests of writes after a snapshot

Such writes are now [judged by table](observed-tables.md). These tests demanded the finer rule.

| test | change |
| --- | --- |
| `TestNoToolOverwritesARowThatOnlyASnapshotHasRead` | 35 stories that committed after a rival must now fail. Every story that fails must also commit once it repeats the read. Two that failed must now commit, since they overwrite no row |
| `new_key_fails_after_a_grouped_count.py`, `trigger_that_adds_and_notes_fails_an_insert.py`, `upsert_fails_for_another_rows_change.py` | They wanted a commit. Now they take the named refusal, follow its advice, want a commit then, and check the rows |
| `TestAnInsertWithoutResourcesIsApartFromOtherInserts` | It has lost its `EXECUTE` trigger, which may now use any table |
| `TestIsTotal`, `TestUsesWholeRowsOf`, and the queries of `TestFixed` | Deleted with their code |

A second reader found the table test stricter against lost updates: no story that overwrites a row went from failing to committing, and every failure must be mended by its advice.
It took any failure, and must now get the snapshot's. The deleted tests' code is gone, and the two reads that `TestIsTotal` guarded are in `TestAPutDoesNotReviveARowThatItsSnapshotHasSeen`.
Two changes were **weaker** without need. The control of `upsert_fails_for_another_rows_change.py` passed even if a write failed with no rival, and no longer does.
Nothing tested what the lost `EXECUTE` trigger does now, which `TestAnInsertWithoutResourcesIsNotApartFromATriggerWithExecute` does.

## The tests of standbys

A reader who had not written [the change](asking-standbys.md) found `TestAStandbyIsAwaitedOnceAnAddressHasMovedToIt` as strict as before. Its first commit now has a synchronous standby, since no address leads to that one yet.
The setting is emptied before the address moves, and the wait must still name host 2, so neither PostgreSQL's wait nor the check for unlisted standbys can pass it.

## The tests of repeats and of unproven answers

A reader who had written neither [the rule of repeats](one-rule-for-repeats.md) nor [those of answers](unproven-answers.md) checked these. The breaks in `internal/lab/mutants/answers.go` show that the new tests can fail.

| test | verdict |
| --- | --- |
| `repeats.json`, `record_tools.py`, the contract tests, the MCP test and the outside check's models | Sound. Each case that committed after a change now demands an abort with its refunds. New cases demand a commit after a read or a refusal |
| the conversations side by side | Sound. With repeats it now aborts, but still demands one charge for each conversation |
| `own_change_aborts_a_repeat.py` | Deleted. `record_tools.py` and two rows of `repeats.json` keep what is still promised |
| `TestAKeyDoesNotAgeOn401sThatBeganBeforeItsFirstRequest` | Deleted with its guess. The tests of shutouts had no unlisted 401, and no reads beside a 429 for everything. Both are added |
| the tests of a rejected token and of a key's lifetime | Each now demands doubt, with the proof in the conditions |
| `renewed_token_parks_a_refusal.py` | **Weaker,** by need: its file now describes the refusal. D11d now marks that as withdrawn |
| `unlisted_429_doubles_a_keyless_call.py` | Sound. Its file makes the new statement, and its checks are the same |

## The tests of lock holders and of the whole guard

| test | verdict of a second reader |
| --- | --- |
| `TestFoldsAcrossDatabases` | **Weaker:** no batch grew any more to an intent that only reads what it has written. The old story is back beside the new one, and wants two transactions |
| `written_databases_guard_opens_early.py`, now among the slow scripts, and `coordinator_test.go` | The table keeps every old case. But it calls `orderCommits` itself, so CI would have missed that call's removal. `TestAPromiseKeepsItsReadsInADatabaseThatItOnlyReads` now checks who has coordinated |
| `TestAWorkflowUsesThreeDatabases`, `TestJointBatches` | As strict. A database that is only read now prepares a lock holder, and the refusal of one that cannot is checked |
| `guard_test.go`, `_migration.py` | As strict. A plain role's guard is refused, and the same story ends as before once the advice is followed. A subscription no longer needs more SQL |
| `TestPromises` | Stricter: it names the pin's constraint, and not any foreign key's code |

## The SDKs' tests for exact fractions, `finish` and undos

A second reader, who wrote none of these changes, compared each with its form in 0.4.0.

| test | verdict |
| --- | --- |
| The four LangGraph tests | Weaker. The only test of a dropped call came to expect another rule's message, so nothing failed when its rule was deleted, and [half could commit](bugs/finish-commits-half.md). `test_a_bare_finish_does_not_commit_while_a_model_waits_for_a_call` now guards it. The others only gained `require` |
| The script `providers_client_drops_a_far_digit`, deleted | Weaker, since its replacement had LangChain's client and not Pydantic AI's. `test_nor_is_pydantic_ais_parsed_amount_believed` has that case again |
| The other two deleted scripts, and the undos' fixtures | As strict. Each case is a quick test now, or is refused when it is declared, which a test asserts |
| test_long_numbers.py, test_values.py, test_agent_values.py, `long_number_breaks_a_sound_tool`, and Go's tests of values, with the two of floats that were deleted | As exact, about the new types. The script's `Any` has moved to test_agent_values.py |
| The scenarios' runners | They report an exact number as a float, so the scenarios do not show its type. Each SDK's own tests do |
| `JSON.stringify` in fractions.test.ts | The reader changed it, since [it expected a fault](exact-decimals.md#the-attempt-to-break-it). Another reader found the change right, and [made it stricter](#five-late-changes) |

## The tests of safe defaults, statements outside the lane, and callers

A reader who had not written the changes checked these.

| test | verdict |
| --- | --- |
| `TestAQuoteThatCannotBeFilledIsNotSent` | **Was weaker.** It lost a null and a missing value, which an HTTP tool can no longer quote but a nullable column still gives. `TestAMailQuotesOnlyAColumnThatItsStatementReturns` now demands that the mail is parked and not sent |
| the row `set_later` of `TestNoToolOverwritesARowThatOnlyASnapshotHasRead` | **Was weaker.** It was that test's only irreversible statement. `TestNoIrreversibleStatementOverwritesARowThatOnlyASnapshotHasRead` has it again, on a table that is no collection's |
| `TestAnInsertWithoutResourcesIsApartFromOtherInserts` | Needed. The line that went demanded the very exception that overwrote a rival's row |
| `new_order_fails_another_orders_mail.py` | Weaker, and needed for the same reason. It takes only the named refusal, and then wants a commit |
| `second_service_takes_a_renamed_history.py`, and the tests of a twin database and of a rename | As strict. They take the named refusal, or use another address, and want the same end |
| `pin_parks_another_workflows_statement.py`, and the outside check's `litter()` | As strict. The delete still meets the pin, and the cursor is still left in the session |
| `two_clusters_one_id.py` | Stricter. It tries both clusters with no name and with one, and wants exactly one commit |
| `TestATokenThatNoLiveGatewayHasEndsItsWorkflows` | Weaker in time: a file that stays used to end the workflow at the gateway's start, and now does so once the dead gateways' leases end. The manual says so. It also checks the reason now |

## The tests of levels 3 and 4

A reader who had not written [the deletion](one-level-back.md) checked these.

| test | verdict |
| --- | --- |
| `history_test.go` | Sound. Half of the same seeds start at level 5 in place of 3 |
| `restore_proof_test.go` | Sound. Only the cases of level 4 have gone, and a commit that has only read must now be named too |
| `stored_test.go` | Stricter: five paths, each also with kills, and every refusal must leave the log alone |
| the relay's fake log | Sound. It grants every permit, and `ratedworld_test.go` tests those |
| the relay's tests of renewals | **Weaker.** Three of them covered code that stays: a borrowed key, an undo that might name a newer hold, and a resent purchase's doubt. They are back |
| `guard-stops-a-gateway-that-is-put-back.py` | **Lost coverage.** It is back, with 0.4.0 as the old gateway |
| `retry_names_a_call_that_is_parked_ahead_of_its_refund` | Its story needed level 3. It is back with a refund that follows its own parked call |
| `rename_cannot_mend_models_in_a_dict.py` | Sound. `TestARenameReachesBelowAnyKeyAndPassesOverOnlyWhatCannotBeWritten` has its path |
| the mutants | Six of the state machine had lost the tests that were listed for them. Each was tried, and other tests catch it |

## The tests of lost commits and renames

A reader who had not written [those changes](what-a-database-has.md) went through them.

| change | verdict |
| --- | --- |
| `commitFirst` in the node's tests | As strict. It changes no row, and no assertion differs. A lost first commit is in `lost_blank_test.go` |
| the simulator's operator says `oldest` | A little weaker: it would not notice a database that is wrongly called blank. That could only stop a replay, which every node test that calls `replay` would notice. No check of safety differs |
| `TestEveryLostCommitIsNamed` | Stricter, on real servers. It no longer runs under the race detector. It now also restores a second time |
| the heirs' test at level 5 | The same cases for the same rule, and level 6 has its own |
| the "two steps" refusal | As strict. Its old case is now allowed, and a new test demands that the loss is found after it |
| `loss_reaches_beyond_the_tail` | Only the words differ, and the count is the same |

That reader changed one test. `TestNoRunWritesToADatabaseThroughOneServiceAndUsesItThroughAnother` reaches its twin through a relay that is down at the start, and not through PgBouncer, since that file is now refused.
A second reader found it as strict: its three calls and their assertions are the same, and the two urls still differ. It commits nothing, so no id exists, and only the run's own check can refuse it. It no longer shows that a pooler is seen through, but that query is the server's to answer.

## Five late changes

A reader who had written none of them checked these.

| test | verdict |
| --- | --- |
| `TestAStandbyThatFollowsACopyOfThisRunConfirmsNothing` | Stricter. It wants the same wait, and now also beside a backup's stream and beside a sound standby. Its slot only keeps the log for that standby |
| the subscriber in `TestNothingGetsRoundTheGuard` | Stricter. A forged row of the catalog let any replica's session pass, which was the bug. A real subscription must now get both deletes through, and another session neither |
| `JSON.stringify` in fractions.test.ts | Right, since the old line expected a string for a number. But a short fraction was then checked only through a record, so the line is back with the right value |
| "abort bars an id" in `operator_test.go` | As exact: it pins the words and the request. No case had an id that commits before its bar, and one now does |
| `TestWhoeverFollowsAHeldVerdictCommitsAfterIt` | As strict, and needed: a row that "first" only reads stays locked. The statement now reads a row that "first" does not write, so no conflict orders the two. All three stories fail with both `verdict-passes-a-held-one` and `seal-passes-a-late-intent`. One failed with the first alone, and none with the second, since either rule can stop a follower. Each of those mutants has a script of its own |

## A last second reading before level 6

| test | verdict |
| --- | --- |
| `TestARestoredClusterTakesNoWorkUntilItIsOpened` | As strict. A `Take` for no slots grants nothing, and one with a slot must still be refused |
| `TestNoTriggerOfAReversibleStatementUsesACollectionsTable` | Stricter. A disguised `FOR SHARE` is now refused, and so is the update of a key that the server reports alike |
| `done_is_refused_for_a_restored_tick.py` | As strict. It waits for the schedule's first due time before its backup, and its assertions are the same |

## Prepared promises

| test | verdict |
| --- | --- |
| the simulated database | Right, by reading. `COMMIT PREPARED` checks no constraint, and a table's lock does stop a write at its call. An apply that is stale still fails the run. But the room is no longer judged for the late steps of a promise that prepares, and with no receipts, markers or sweep it could see none of [the bugs in those](prepared-promises.md#the-attempt-to-break-it). The five seeds were not run again |
| the checker's Torn rule | Weaker only as far as the product is. A booking that overwrites a shared record may have two commits, one for all its overwrites and one for its adds, and a split within either is still torn. It does not check which comes first |

## Chains and the table shortcuts

| test | verdict |
| --- | --- |
| the checker's allowance for a fenced run | As strict without `--chains`. With it, a discarded run was excused its balances too, though no account chains. They are checked again, and `TestAFencedRunIsNotExcusedItsBalances` pins that |
| the mutant `chain-has-no-fence` | Sound. Besides the simulator, the bench's checker catches it: 55 dirty reads in 1,579 workflows, and none without it |
| `Within` in catalog/shortcut_test.go and the simulator | As strict: only a new argument |
| the "shortcuts" workflow of `TestAWorkflowUsesThreeDatabases` | Now three, and the first is a second run. The first run comes last, where the lanes may keep their coordinator, so only the second run is sure to fail without the question |

## Submissions and the start of work

| test | verdict |
| --- | --- |
| `TestDirectAndSubmittedWorkflowsShareAnOverloadedGateway` | Eased without need: the share is 0.51 from 25 to 45 s. That span is checked again, beside the later one |
| `TestABacklogOfSubmittedWorkflowsStaysInTheLog` | Its successor no longer checked that the gateway's limit ends. `TestABacklogLeavesNoLimitBehind` does, with the old surge and bounds |
| the model's case of a fifth of the cores | Its load was lowered from 0.6 to 0.5 to pass. At 0.6 the backlog lasts 26 s after the fault, **and not 20.** That load is now a test of its own, with 30 s |
| `TestATakeThatIsHeldBackIsNotLoggedAfterItsWorkerStops` | Its code has gone, but its rule [was broken elsewhere](bugs/takes-wait-behind-watches.md), and has a test again |
| `TestASubmittedWorkflowIsSentBackBeforeItsGrantCanExpire` | Rightly deleted: such a Begin never waits |
| `submission_waits_for_admission` | As strict. Only gateways of 0.4.0 bound a Take, so it starts at level 5 |
| `TestSeedsWithStages` | It has the same 60 seeds and 60 more. So it checks more runs, but notices later that a case has become rare |
| `TestAGrantsLaterStepsAreDroppedWithItsFirst` | As strict: it reads the steps as a worker is given them |
| `reports_stall_the_whole_cluster.py`, `refused_searches_stall_the_leader.py` | As strict. Only the wait for a checkpoint before the trial is longer, by the one time that an idle replica may have put it off |

## Batches in a line

| test | verdict |
| --- | --- |
| relay/report_test.go, deleted | Its mechanism, verdicts that leave in parts, is gone. `TestVerdictsAreReportedInOrder` pins the order |
| relay/successor_test.go, deleted | Replaced by line/successors_test.go and `TestNoBatchStartsWhileASuccessorIsNearlyDue`. Only the open batch's cases have no heir |
| the fold tests' `piece` | It made batches grow, which none does now. The seeds and the verdicts are the same |
| relay/permit_test.go | As strict. The second test now looks at a real batch |
| `TestBatchesFollowEachOtherAtASlowDatabase` | The same seeds and plan as the open batch's test, and it must reach three events in place of one |

## Short holds and compared databases

| test | verdict |
| --- | --- |
| four tests of holds that were expected to fail | Rightly replaced. They demanded a booking where none can be had, and `deciding_hold_test.go` demands all or nothing. Their stories remain true under `may_refuse`, as [the conditions](../docs/conditions.md) say |
| fixtures that gained `may_refuse` | As strict. They still buy after the commit, with the same assertions. So the outside check tries no purchase that decides |
| Tidewater's hold of 48 hours | True of its stub, which ends a hold only when a test tells it to |
| `TestAnAddressThatComesToLead...` and `TestNoRunWritesToADatabaseThroughOneService...` | As strict. A silent twin is now refused with its file, so the address turns to the same database afterwards. The assertions are the same |
| `TestEveryLostCommitIsNamed` | Stricter. Some effects are now resolved by hand and the rest by the operator's word, and the second restore must name them all |
| `statusOfOutcome` in the load generator | Sound. A submitted workflow whose commit is refused counts as declined, as a direct one already did |

## Lean seals and a row's turn

| test | verdict |
| --- | --- |
| `intent_locks_its_footprint` | As strict. The call still waits for the intent, now on the room itself. `level5_intent_keeps_its_pins` has the old wait |
| the frontier's tests | As strict: only names changed. A new one covers the hash table and the long sets |
| the mutants that followed moved code | The same breaks. `escrow-counts-pending-credits` breaks only the replay, which decides whenever the sums are in doubt. They were read, and not run |
| `successor_watches_its_row`, `successor_need_not_await_the_verdict` | Both follow the new rule, but they left two things unpinned: that a successor is sent back only a few times, and that it watches once at level 5. `successor_watches_a_few_times` and `level5_successor_watches_once` pin those |
| flow_test.go, `adds_follow_a_repair_in_its_batch` | Stricter: they print for how long a successor watches |
| `TestAHistoryFollowsItsDatabasesID` | Stricter. One file that was accepted must now be refused, and nine cases are new |

## Prepared promises

| test | verdict |
| --- | --- |
| `_closing.py`, whose other program is now at READ COMMITTED | **Weaker, and it had to be.** A SERIALIZABLE program now waits, and then closes the account on its older snapshot, where the guard refused it. The guide and the changelog say what such a program must do |
| the simulated database | Rightly blamed. It judged a prepared transaction's constraint at the commit, and let writes pass its table locks, which PostgreSQL does not. The four seeds are kept. But an apply with early steps now meets no constraint at all there |
| the checker's rule for a torn commit | Looser only for a booking that overwrites a shared row: its overwrites and its adds may commit apart. Its test shows that two overwrites still may not |
| the trial `shipments` | As strict. Each probe names its error, and there is one more. A parcel is timed by its commit, which is when others can see it |
| `TestPromisesOnDrawnSchemas`, and the cases that went from "refused" to "early" | As strict, since `wantEarly` needs the reason and the readiness. Only fold and stepper may now differ between those two verdicts |
| the deleted tests of read-back and of pinned parents | Their code has gone. Such a write is early, and `TestPromises` shows that of a new parent |
| cmd/sluice/prepared_test.go | As strict. The refusal that it pinned has gone, and it pins the new obstacle |

## A joint commit's place in the simulator

| test | verdict |
| --- | --- |
| `placeLast`, for the seed 57000000003247 | **Narrowly weaker,** by reading. The seed's order was valid, and a torn snapshot is still caught. But a joint commit also moves past later intents of the store's lane, which that seed does not need. So a snapshot that shows an outside write without such an intent now passes. It should move only past outside writes. The rule also rests on the outside program never reading the board. **Since mended:** it moves only past the outside writes that follow it directly |

## Open followers

| test | verdict |
| --- | --- |
| `TestALine` and the cut at every message | As strict. The patient batch now waits at a later stage, and the old seeds keep their batches and cuts |
| `TestOnlyLoggersFold`, the successors' tests, the crash in `TestJointFaults` | As strict: new cases, a new signature, and a helper that has moved |

## Tickets, rooms and the window on seals

| test | verdict |
| --- | --- |
| the four scripts of adds and chains whose output changed | As strict. Each now pins the new order, and the twin and the serial replay still judge it |
| the checker's fenced reads, and `TestAGatewayKeepsTheFenceByItself` | Stricter. A discarded run was excused any value, and "aborts" keeps both of its assertions |
| `oneByOne`, `TestARoomHasACopyOfItsOwn` | As strict. A decider's seal is wiped once its room is free, since it is now the kept one |
| `TestClaimsStayLiveWhereverTheyAreKept` | Stricter. Its names now fall in several classes, and some claims are deferred |
| the backlog of a fault, and the heap's growth | As strict. The deleted test was the weaker twin of a case that is back at its old load, and the heap's rule has changed |

## Watches, late refreshes, crowded purchases and sagas

All by reading.

| test | verdict |
| --- | --- |
| `TestACallersRequestsShareOneWatch` | As strict. It still wants one Watch for four requests, and pins the one that reads the end |
| `TestAnAttemptThatWaitsForAServiceIsNotIdleThoughItsRefreshIsLate` | Sound, and no longer expected to fail. Its refresh now waits in a queue, as a starved gateway's does, and for twice as long |
| `placeLast`, narrowed | Stricter, as was asked |
| `refusesForStages` in the plan `Crowded` | The check is unchanged, and that plan's premise is that nothing fails. **The workload is narrower:** no seed now has a refused purchase in a backlog. Other plans still refuse purchases |
| the checker's rules for sagas | `Check` never sets `saga`, so a run of Sluice is excused nothing. One rule, for a reversal with no account, did not ask for it. No run of Sluice could reach that, and now it asks |

## Two applies, and the claim of read locks

| test | verdict |
| --- | --- |
| `_closing.py` | Stricter. Three programs close the account, one at each level of isolation |
| `TestABookingMayReadAndWriteInTwoDatabases` | As strict. The row that it no longer gets is the subject of `TestTheDatabaseThatAloneLocksWhatWasReadCommitsLast` |
| `TestPromisesOnDrawnSchemas` | A little weaker, and it had to be. Busy counts as refused only after a move to early, and never as accepted |
| "a release spares the read locks of an apply that has begun" | As strict. Only its last apply is repeated, after all the assertions on the release |

## The simulator's check that a commit is visible

`checkVisible` had been made to pass over the first of a promise's two applies. **That was weaker, and not needed, so it is taken out.** The first apply's verdict goes through `concludeOrHold` like any other, so the second cannot begin while a participant has only prepared the first.

Without the exception, 300 mixed seeds and 300 with promises passed. But only 10 of them had two applies, and one had a prepared first apply. So 800 seeds with promises were played with two applies forced on every promise that prepares. In 169 a participant prepared a first apply, and the check never failed.
No seed lost that participant before its commit, so the held verdict of a first apply rests on reading. The simulator also makes all the steps in the second apply.

One forced seed, 26000000000254, failed another check. Both applies were lost and parked, and the simulated operator made all the writes for each. A real one is shown only that apply's writes (`describeLostWrites`). The simulated one now makes them once.

## The call's back-off, and a stranded first apply

A second reader found both changes as strict. `TestAWriteThatNothingCanProveNamesTheGrantThatItNeeds` asks again only after an answer that says the call was not tried, and still checks that the stock fell once.
`makeStranded` changes what the simulated operator does, and no check.

## Five tests that failed now and then

[flaky-tests](flaky-tests.md) has the reasons for these changes. The verdicts are a second reader's.

| test | verdict |
| --- | --- |
| `TestNoFailoverGivesAnIDOutAgain` | Stricter. Its next id is now always drawn from the promoted server. The old primary, which could answer before, proved nothing |
| `TestADroppedCollectionIsNoLossInADatabaseThatWasOnlyRead` | Stricter, likewise. It could look for parked commits before any gateway had met the promoted server |
| `TestKnownLimitAFullOrdererStarvesTheFeedOfAHome` | As strict for its bug. With the fix taken out, the old test failed in 4 of 6 runs, and the new one in 9 of 15, so neither is sure to notice. About 500 of its 600 workflows commit. No race detector watches this flood any longer |
| `TestPostgreSQL/a_hot_row_loses_no_update` | A little weaker, since it allowed any number of ids. It now allows one at most |
| `TestAGatewayLeavesNoKeyOfADumpInAnEmptyDatabase` | As strict. The count only ended a wait, and two notes of one kind can no longer end it |

## The last four

The verdicts are a second reader's. Only the third was run.

| test | verdict |
| --- | --- |
| the ports of `release/machine_test.go` | As strict. It reserves them as `pgtest` and the lab do, and no check has changed |
| `TestNoReplayRepeatsAWriteWhoseRecordWasDropped` | As strict. Only its message has changed, so its one failure is still unexplained |
| `reload_test.go` | As strict for the default. Its SQL is empty if the tables exist, so the test shows that nothing moves. **Weaker for `--own-schema`,** whose expected failure was dropped although [two of its three cases could be prevented](bugs/reload-without-own-schema.md#a-second-readers-verdict). Those two are back. `TestAnAdministratorMakesTheTablesInPlace` has no second role, and so does not test the grant |
| `TestPythonALostSessionCallIsNotUndone` | Stricter. It wants the same 500 points, and also one undo made and the other parked with its cause. Neither version tests that a lost, committed call is named |

## The fixes after 0.5.0

A second reader, who wrote none of them, compared each test, script, model and mutant that changed after b9791818 with its earlier form. The product was not broken on purpose for these.

### Those that had become laxer

| test | what it missed | now |
| --- | --- | --- |
| `TestALine`, in 875ae92f | It was wrong to demand a follower within a real time. But all its cases became patient, so none made a follower give way at the shipped limits, and nothing pinned the hand-over's cap | `TestAFollowerGivesWay` has a locked row and a COMMIT that is held up. It failed none of 102 crowded and frozen runs |
| `TestPurchasesFromBeforeLevel6CountAgainstEveryKey` | It was deleted with level 5, although its rule had moved to level 6. It was the only test of those purchases after `upgrade finish` | It is back, one level up |
| `TestWhatEarlierReleasesStoredOpensWhole` | It no longer had a cluster that 0.4.0 had founded, or one that went through every release | Both paths are back, by way of 0.5.0 |
| `deploy_empties_a_charges_result.py` | Its TypeScript worker gained `returns`. That declaration is true, but the old worker still fails. Its case had a laxer verdict, and no target played it | That case has the old verdict, as [an open bug](bugs/untyped-result-strands-a-refund.md) |

### The order that a failover seemed to lose

`TestNoFailoverGivesAnIDOutAgain` was run 16 times without its wait for the gateways to leave the old primary, in the case where the standby has the draw.

| runs | what happened |
| --- | --- |
| 7 | both orders committed on the promoted server |
| 1 | CI's failure: both were confirmed by the old primary, and the promoted server had neither. Sluice named both, and the lost draw. After `setval` and `replay --inexact`, the promoted server had both under their ids |
| 8 | the move came in between. Both workflows were parked, and a commit was left unanswered, since nobody replayed |

So **the old test was wrong**, and no loss went unnamed. Its service says `accept_lost_commits`, and its old primary stays writable.

### Those that are as strict

| test | verdict |
| --- | --- |
| The other users of `Fold` and `runFolded` | None is about a slow statement. A batch that leads keeps its shipped limit for locks, `behindAFullPooler` keeps that for connecting, and `runAll` and the cuts at every message keep all of them |
| The other tests that went with level 5 | Their rules went too: reads that go by their text, unpromised quotes, heirs by url, pins on unwatched rows, and a successor's single watch. Those that moved up a level have the same checks |
| `TestEarlyWrites`, `TestLateWritesMayGoFirst`, `prepared.pml` | They demanded the answer `GONE`, which the driver no longer gives. Their successors demand all or nothing, once, with the reads checked. Each removed mutant has a successor |
| `TestDoneRollsBackNoPreparedWrite`, and a promise that locks its own parent | The first still has `done` refused while a write is prepared. The second demands a commit, with the same final counts |
| `trueMismatch`, `sqlReads`, `test_a_read_cannot_write`, and a read during a restore | They demanded that a mistake be heard as a refusal. Each now demands one exact kind. `CallError` is not a base of `RefusedError` |
| A step whose type gains a field, a quote's shortcut, a late check beside another database's write, and a restore under another name | Each demanded a bug, and now forbids it. The cases that were right remain |
| Three late credits, and a mail that quotes a column | Only their set-ups changed. The old ones are now refused or made early, which new tests demand |
| The tests of `sluice abort` | The command's rows are as exact, with one more. Two tests send the old command's request themselves, and check what they did |
| `TestTextsInARowAreThoseThatBlobsWouldHave` | Its oracle still keeps each step in a blob, and the input is compared with what was submitted |
| `done_rolls_back_early_writes.py`, `stopped_replay_has_made_half.py`, and the two stories that start at 0.4.0 | The operator follows the new advice, and the verdicts on the books are unchanged. One check of a rule of level 5 is gone |
| `new_home_does_not_mend_short_disks.py` | Its bug was the advice, so it fails again if the refusal gives that. A new home still does not mend short disks |
| `late_rollback_ends_remade_read_locks.py` | The request that it delayed no longer exists. It now also accepts an order that is parked with nothing made, which a release allows. A program that misses a committed take still fails it |

### What is still missing

- The simulator's database still answers `GONE`, as 0.5.0's driver does. So no seed plays the lane that makes a lost promise whole. The driver's tests, the node's and the model do.
- CI no longer plays a slow story while its bug is open, so only `make test-slow-stories` notices that one has been fixed.
