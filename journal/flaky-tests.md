# Tests that failed now and then

CI runs every package at once under the race detector. To find what that can break, test binaries were run again and again, five at a time on six cores.
That leaves each a quarter or less of what it has in CI. The failure that was a bug of the system has its own file: [refusal-taken-for-unknown-call](bugs/refusal-taken-for-unknown-call.md).

## Tests that were wrong

| test | cause | change |
| --- | --- | --- |
| `TestAProxys503IsNoProofForAServiceWithoutKeys`, and others in `internal/lab/stub` | The services had the benchmark's time-out, which came to 501 ms. A busy machine outlasted it, and the call was rightly parked for that and not for the 503 | The time-out is a minute. Tests that wait for it to pass ask for the old one with `briefTimeout` |
| `TestLargeQuotedResultsDoNotStopAGateway` | Under the race detector its 140 MB take 32 s of one core, and one wait of a minute covered half of them | It waits for each booking in turn. A gateway that stops still fails it |
| `TestDeclaredFunctionsAreBoundedAndCanBeForgottenTogether` | Its worker was a bare stream with no heartbeats, whose offers lapse after a second | The function that must stay is offered by a real worker |
| `TestARepairDoesNotUndoACallBeneathOneThatIsInFlight` | A sleep of 50 ms was all that ordered two calls. This was found by reading | It checks both calls' answers, and takes either serial order |
| The scripts in `internal/lab/repro` | They asked the kernel for a port and gave it back, so another socket, or their own next request, could get it. This was found by reading | `ports.py` reserves a port as the Go tests do |

## The PostgreSQL driver's tests

The first three failed in a run of CI at a load of about 140. The others showed with eight copies of the package at once on three cores.

| test | cause | change |
| --- | --- | --- |
| `TestEdgesOfTheLane`, an absent row under the intent's own lock | The driver was wrong: [own-lock-unseen](bugs/own-lock-unseen.md) | The driver is fixed, and the test sends only a rationed intent again |
| `TestAHandlerDoesNotCatchTheLanesTimeOuts`, of a slow step | Its trigger slept in its first run. If the first attempt ran out of time before that, the long one slept | It sleeps under a first attempt's time limit only |
| `TestLane`, a locked table | The driver was wrong. The canceller then ended a probe's wait, and a cancellation that was answered late counted as a free lock. This was found by reading | Since 2b4a5473 a probe ends by `lock_timeout` again. The test is unchanged |
| `TestALockAbortsNobodyWithoutTheCanceller` | If the canceller takes over 250 ms to fail, a long attempt waits 15 s for the lock, and the next is due 45 s later. The test passed, but used three quarters of a wait's limit | Its long attempts are not rationed. It wants the same verdicts |
| Any test that calls `pgtest.Start` | The server's port came from the range for outgoing connections, and was left free during `initdb`. With 250,000 sockets in `TIME_WAIT`, four ports in a row were taken | The port is reserved below that range, as the nodes' ports are |

The first two of these failed `make test` at 8371b97a. The others showed with the whole package on two cores.

| test | cause | change |
| --- | --- | --- |
| `TestSteps`, of generated and identity columns | It took the first row's identity to be 1. An insert that runs out of its first 250 ms is rolled back and made again, and has then used up that number. The driver rightly refused to change the 2 into a 1 | It puts back the identity that the row has |
| `TestAPassingFailureIsNoFinalRefusal`, of too many connections | The canceller cannot connect either, so a write that ran out of time was rightly taken for locked until a probe had ended. The test's next request came before that. A write that takes 0.3 s showed it in five runs of six | It asks again after `BUSY` for a lock or for the lane's share, as a gateway does, and takes no other verdict but `ACCEPTED`. The slow write is a second case |
| `TestASettingIsUndefinedAgainBehindAPooler` | Two reads had no answer for a minute each. The test's pooler used a connection's socket directly, while pgconn reads in the background after a write that takes 15 ms. This was found by reading | The pooler calls `SyncConn` first, as pgconn asks. Side by side for 25 runs, the old test then failed and the new one did not |
| `TestPlainWorkCostsNoReset`, and by reading `TestAPlainIntentCostsFewStatements` and `TestIntentsThatAreStaleTogetherAreNotEachPipelinedFirst` | They count what a batch of 50 costs. The lane rightly ends a transaction after a second, so a slow batch pays for several | The limit is the same for a batch that takes one request. Each further request is allowed its own fixed cost. A driver that resets after each refusal still fails, with 614 statements for 300 |

## The small packages

Their race binaries ran together on seven cores with `GOMAXPROCS=32`, some of them shuffled, and others frozen now and then for up to 1.3 s or 4 s.
About 800 quick tests also ran up to 50 or 200 times each. None of these causes was a bug of the system.

| test | cause | change |
| --- | --- | --- |
| `TestAnMCPToolsLongIDIsUndoneExactly/http` | Its server never answered. The test chose a port and gave it back, and Python then took up to half a minute to bind it. That another socket took the port was found by reading | The server chooses its port, and prints it |
| `TestANoteRidesWithAHeartbeat` and `TestAPatientBeginLeavesAsSoonAsItsFunctionNeedsIt` in `client` | Each wants a request to be held back. If the stream's writer was still busy with the request before, it rightly took this one along. The first failed in 3 runs of 1,500, and in 64 of 80 with a writer that yields | They wait until the writer has come to rest, and then pass with that writer too |
| `TestFunctionsWithOddSchemasAreListedAndCalled` | It had the default lease of 3 s, and lost that in two runs | Its leases last a minute. So do those of other tests in `mcpserver`, `client`, `clienttest` and `retail` that had the default and are not about leases |
| `TestARefundDoesNotWaitForAHoldThatIsStuck/it_is_never_answered` | If the refund waits at all, the hold is listed as overdue until a resend is answered (I12). `Drain` took that listing for a parked effect | It first waits until nothing is listed. An effect that is really parked stays listed, and still fails it |
| The tests in `leaderclient` that play the leader | A link ends after a second of silence, and these tests serve only their first connection. They failed in every run that was frozen for up to 1.3 s, and in no other | Their connections outlast 30 s of silence, by `link.WithSilenceLimit`. The test of black holes keeps the usual second |
| `TestAFullQueueIsDeliveredBeforeItsEnd` | Its reader has 10 s for 64 MB. The test passed, but once took 12 s in all | It runs on a simulated clock |
| `TestAbortWithdrawsARequestForAnApprovalThatWasConfiguredLater` | It gave its commit a second to arrive. This was found by reading | It wants the answer that the commit is waiting |

Two fault tests failed once each, and only when frozen for up to 4 s at a time. They are unchanged, and neither cause was established.
`TestASnapshotIsPacedAndTheLogWaitsForIt` did not catch up within 30 s; a freeze ends the connection that carries its snapshot.
`TestAPurchaseBehindAMailGetsANewHoldAndTheOldIsCancelled` saw three holds and one cancellation, which over 170 further frozen runs did not repeat. A hold whose purchase may have been sent is left to expire (I28), which would explain it.

## Tests that need their share of a machine

These failed only with about one core for the whole package. They are fault tests, so their limits are unchanged.

- The tests of homes in `internal/node` run up to twelve replicas each. Under the race detector such a test takes about half a core,
  and with less its groups keep no leader. Six of them pass together on three cores.
- `TestHostileCollectingManyResultsWhileTheLeaderFailsDoesNotWedgeAGateway` has its 4,000 results within about 10 s on a few cores. With one core for three nodes and the worker,
  it has about half of them after 45 s. The worker then changes its gateway every 3 s and asks again for all that it lacks, so most of the nodes' work is wasted.
  Results keep coming and the lease is kept, but this waste is a weakness of the system, and it has not been removed.
- `TestTypeScriptVercelAI/kills` saw a request to the model that it did not expect. Its worker's lease is 3 s, and a lost lease would explain that. The cause was not established.

## Failures whose cause is not known

Each of these failed once, at a load average of 140 or more on 32 cores, where CI by itself stays well below that. No limit was changed.

- `TestDetailsShowCallsStepsRepairsAndDeliveries` did not find a workflow's details in a cluster with homes. Details may be dropped when a link is silent for a second, which would explain it. Over a thousand further runs of that step did not repeat it.
- `TestPythonAsyncioHost/short-lease/under-load` waited in vain for its host to stop. The test now says how the host ended.
- Two tests of the PostgreSQL driver could not bind a port, while other work had 237,000 sockets waiting to close.

## The nodes, the command and the SDKs on a starved machine

These packages were run side by side on seven cores or fewer, which leaves each far less than it has in CI.
The command's tests, the Python scenarios and suite, the reproductions and the documents' tests passed. Each reproduction of an open bug failed in all of its runs, so none passes by timing.

- `TestTypeScriptHost/long-lease/commit` failed in one of five runs of the scenarios: see [busy-caller-taken-for-silent](bugs/busy-caller-taken-for-silent.md).
- The tests of homes last longest, so on a busy machine they came to fill every parallel place, and then starved each other. At most four now run at once. No test's limit, timing or workload has changed.
  With under two cores for the whole package, several still find no leader. With five cores none failed for that reason.

The next failures came only while eleven other tests shared the process. The third now runs alone, with the same limits and checks. The others are unchanged. The first two are fault tests whose causes are not known, so they may still fail on a starved machine.

- `TestDetailsShowCallsStepsRepairsAndDeliveries` missed a workflow's details in two of three runs, one of them on five cores. A gateway drops details when its connection to a replica fails or takes a second to open, which would explain it.
- `TestADeadCallersQueuedAttemptsDoNotEachGetTheIdleLimit/paused before its repairs` failed in two runs, one of them on five cores, because its holder was aborted after the idle limit of 4 s. What delayed the holder was not established.
- `TestDeclaredFunctionsAreBoundedAndCanBeForgottenTogether` failed once with under two cores. Its worker's offer lapses after a second of silence, which would explain it.
- `TestAPeerThatNeverReadsIsHungUpOn` and `TestTheMetricsCountWhatHappenedAndHaveAllThatTheAlertsUse` each waited a minute in vain once, with under two cores.

## What the fake clock showed

On [the fake clock](ci.md#the-fake-clock), one symptom of a starved machine can be injected at a time.

| test | cause | change |
| --- | --- | --- |
| `TestDetailsShowCallsStepsRepairsAndDeliveries` | The system was wrong. A gateway first connects to a follower when it has details for it. If that took over a second, it dropped them, though its queue had room. With dials that time out for 2 s, the workflow's details never came | The gateway keeps dialling, and details wait in their bounded queue. `TestDetailsOutlastAConnectionThatIsSlowToOpen` fails without that |
| `TestADeadCallersQueuedAttemptsDoNotEachGetTheIdleLimit` | An attempt that waits for a service is kept alive only by its refresh, and a starved gateway starts one refresh in each round of its scheduler. The holder's queues behind those of 30 others. With rounds of 300 ms an attempt was aborted while the holder waited, and with 50 to 150 ms none was | It runs on the fake clock. **The weakness remains:** a starved gateway can have such an attempt aborted as idle, with an error that says to try again |
| the tests of homes, `TestTheMetricsCountWhatHappenedAndHaveAllThatTheAlertsUse`, which adds one, and `TestDeclaredFunctionsAreBoundedAndCanBeForgottenTogether` | Elections and offers have limits of about a second. This was not injected | They run on the fake clock |

These causes are still not established: `TestASnapshotIsPacedAndTheLogWaitsForIt`, `TestAPurchaseBehindAMailGetsANewHoldAndTheOldIsCancelled`, `TestTypeScriptVercelAI/kills`,
`TestPythonAsyncioHost/short-lease/under-load` and `TestAPeerThatNeverReadsIsHungUpOn`. They stay on real time, with cores of their own.
The SDKs' tests need real processes, and the last needs a write that blocks, which the network in memory does not have.

## A Take that the script did not expect

`TestAWorkerSaysWhatKindOfErrorEndedAWorkflow` failed once in CI. A worker sends its next Take and its release from different goroutines, and the test's scripted gateway expected them in one order. The test was wrong.
Under load it failed in 127 of 2,547 runs. It now lets both arrive and sets the Take aside, and failed in none of 2,416. It checks the same releases.

## A gateway on probation

`TestStuckAdmission` failed in CI once the rule for sick nodes was in. It slows one gateway for four seconds, and demands that a workflow is admitted afterwards. One was, at once.
But the script then prints whether the gateway is ready, and its rig raised an exception at a 503. A sick gateway rightly fails `/ready` for five seconds more. The rig now returns false. The fault, the limit and the verdict are unchanged.

## A replay beside its lane's relay

`TestADatabaseThatHasLostAnotherLanesCommitSellsNothingTwice` failed once on three busy cores, when its replay was answered with a lock's time-out. A replay asked only once for the coordinator's decision, and waited 50 ms for the lane's row.
We take the holder to have been the lane's relay, which asks for the same. The replay now asks until `retry_timeout`. `TestAReplayWaitsForALockOnItsLane` holds that lock itself, and got the same error before the fix.

## A locked object that slowed its service

`Test429sForSingleObjectsDoNotHoldTheOthersUp` failed once in CI, with 25 effects owed at 70 s. 1,400 runs with its own seed passed, and showed nothing. 700 runs with other seeds, which printed the learned rate every two seconds, showed the cause at once.
**The system was wrong.** 283 of them slowed a service that has no limit, some to half its load for 40 s, and 55 had a backlog of 300 or more. The test passed unless that came in its last ten seconds.
Three 429s slowed a service, and one effect on a locked object is tried three times within 100 ms. We had first suspected the latest change to learned rates, wrongly.

| rule | runs that slowed the service, of 700 | drain behind a real window of a second, 24 seeds |
| --- | --- | --- |
| three strikes | 283 | 140 to 153 s |
| five more, from the start | 0 | 143 to 170 s: the first cut comes later, and starts too high |
| **five more, earned by requests that were taken** | 20, all in a gateway's first two seconds | 142 to 162 s |

The spare strikes end once a rate has been learned, or each cut would draw five more 429s from each gateway. The test now also bounds the backlog all through its minute, and two tests of the rule itself failed before.

The test had a second, rarer way to fail, which was its own fault. An effect that had backed off for a minute could meet the random 429 just after its lock ended, and two backoffs of 4 s and an answer of 2 s pass the limit.
That happened in 1 of 700 runs. The locked object now answers by its lock alone.

## A seal that was retried during a replay

`TestAHeldVerdictThatItsCoordinatorHasLostCommitsNothing` failed once on a crowded machine: its workflow was aborted with "a replay has begun".
**The system was wrong,** though the abort was safe and could be retried. A replay first found that no database had the intent, and sent its seal back to the gateway at once.
The gateway sent it again after a short backoff. The test's replay had nothing else to do, and usually won that race. A real one, with hundreds of lost commits, would always have lost it.

| option | |
| --- | --- |
| let the test accept the abort | it hides a needless abort of every workflow that was in the lane |
| seals wait at a lane during a replay | an interrupted replay would hold them, and new work would queue there too |
| **the log keeps those intents parked until the replay ends** | one list in the loss's row. An interrupted replay leaves them parked, as they were |

The test now slows the replay's messages by 40 ms each. It failed 5 runs of 5 before, and none of 8 after. Our first try slowed only the query of progress by its text, and failed no run before the fix.

## A refresh timer of no length

The tests of `apiserver` panicked once in CI, in an attempt's refresh timer. **The tests were wrong.** They set that timer to half an hour through the gateway's catalog.
Since the gateway's split, their runner had a catalog of its own, so the timer was zero, and raced the test's end. The two now share one catalog, as they do in a server.

## Two failures of a fresh clone on a crowded machine

`TestADeadReplicaIsReplacedAtANewAddressUnderLoadAndLeads` asked a gateway for its status once, as soon as its replica had caught up. In that test the two are separate processes, so the gateway may not listen yet. The test was wrong, and now waits for both.

`FuzzCommands` was reported as hung, though its input passed alone in 0.4 s. Go's fuzzer ends a worker whose input takes ten seconds by the wall clock, and nothing bounded a mutated input's length.
On a crowded machine, without coverage counters, the slowest of twelve scripts took 0.46 s at 600 bytes, 1.6 s at 2,000 and 11.9 s at 6,000. Inputs are now cut at 600 bytes, the length of the seeds. Neither failure was reproduced as such.

## A resolve that met the old primary

`TestLostCommitsAreNamedAndReplayedInOrderIfTheirReadsHold` failed once on a crowded machine: a resolve answered that its server was an old primary. **By our reading the server was wrong.**
A resolve waited until any server answered, which the old primary still did, and then checked the timeline once. It now repeats that check until the retry timeout. The failure was not reproduced.

## A draw that met the old primary

`TestNoFailoverGivesAnIDOutAgain` failed once in CI: the promoted standby lacked a committed order. **The test was wrong.** Its service says `accept_lost_commits`, and its old primary goes on taking writes. It began the next workflow as soon as `pg_promote` returned, and a gateway looks only every 250 ms.
That was repeated in 1 of 8 runs under the race detector, and in 8 of about 12 without it. Each time the old primary had the writes, and Sluice parked them as lost, as the setting promises.
The test now first waits until the gateways have left the old primary, and then demands what it did. So does `TestADroppedCollectionIsNoLossInADatabaseThatWasOnlyRead`, which had the same race.

## Two writers on a scripted gateway's socket

`TestAwaitAsksAgainIfItsGatewayHasNoRoomForTheWait` failed once in CI with a data race, and in none of 200 runs alone. **The test was wrong.**
It answered without the script's lock, while the scripted gateway could be answering another request. It now sends the same two answers through `reply`, which takes the lock.

## An extra retraction

`TestTypeScriptVercelAI/kills` once streamed a retraction too many on a starved machine. Blocking the second worker's event loop for five seconds, just after it has opened its stream, gives that failure and no other.
The worker loses its lease of three seconds before its first call, so the workflow starts a third time. Each start after the first rightly retracts, since it cannot know what the last one showed.

The test was wrong to assume two starts. It now asks the cluster how many there were, and demands exactly one retraction for each after the first. Its lease and its other checks are unchanged.
A lease that is lost later, after the charge, would still fail it.

## Two conversations with one call id

`test_conversations_side_by_side_are_told_apart_though_their_calls_have_one_id` once aborted on a starved machine, with "the result of buy was replaced". **The adapter was wrong.**
If both calls had ended before either model was asked again, one conversation's result was taken for the other's, reworded. A result now belongs to the call in its own conversation.
The test waits for both calls, so it always has that order.

## Two tests that needed a quick host

Both failed in one run of CI, on a host that was about twice as slow as usual. Both failures were then reproduced, and **both tests were wrong.**

`TestAllThatAListedStandbyLacksIsNamedHoweverFarItLags` logs, loses and replays 818 commits of 60 kB. That takes 42 s, and under the race detector 323 to 770 s, of which half is spent in the kernel.
The replay alone then outlasts the minute that the tests give one request. `sluice replay` has no such limit. The test is now built only without the detector, like the others that copy that much, and its text is unchanged. Smaller replays still run under the detector.

`recalled_verdicts_crash.py` must get 200 commits into a lane whose database is locked. A lane takes nobody once it has been silent for `repair_queue`, so the script had 3 s for that, and on a quarter of a core only 33 to 49 got in.
Our first guess was its wait, which counted open workflows. That was wrong too, but mending it changed nothing. The script now sets `repair_queue` to a minute, and waits until all 200 wait for a verdict.
On a quarter of a core its set-up failed in 8 of 8 runs before, and in 1 of 12 after, for a reason that we did not find. With the fix of [its bug](bugs/verdicts-too-large.md) taken out, it still shows the panic.

## Failures beside other work

Four came in one run of CI, while other work kept the load average near 200. **The tests were wrong.**

Three scripts build an earlier release, and with a cold cache that took all of their 175 s. CI now compiles both releases in a stage of its own, before those scripts. Their limit is unchanged.

`TestTypeScriptVercelAI/kills` had a charge and a refund too many, as [foreseen](#an-extra-retraction) for a lease that is lost after the charge. It now allows one such pair for each lease that the cluster says was lost. With only the kill's, it demands what it did.

Two more failed in that run, side by side on three cores. `TestSoundCallsWait` starts 6,000 threads, and even its control calls took 19 to 35 s. `TestOpenFiles` could not found its cluster within 30 s.
We take those threads to be the cause of both, and did not reproduce either. The first now has a job to itself. Neither script has changed.

## A confirmed commit that a recovery withholds

`TestAnEntryThatStopsABusyClusterCostsNoConfirmedCommit` failed once in CI: a confirmed workflow was `OPEN` after the recovery. A survivor knows that a commit reached a majority only from a later entry, and under load the poisoned entry can be the last.
Since [unconfirmed-commit-can-be-read](bugs/unconfirmed-commit-can-be-read.md), such a commit is withheld until an operator resolves its notice. **The test lacked that step.** It now says `done` to each notice, and then demands what it did. Two of 12 runs on a busy host had notices.
A replica that stops on an entry has applied it, and so knows that all before it were committed. To keep that on its disk would spare the operator the step, and has not been built.

## A stalled call that was sent again

`TestADatabaseAndACallDecideTogether` failed once in CI, because a change of the configuration succeeded while a call should have been open. **The test was wrong.**
Its shop stalls one request, and on a slow host the test outlasted that request's 10 s. The call was sent again and answered, so the workflow had committed.
The shop now answers 503 to such repeats until the test lets it go on. With a pause of 7 s put in, the old test failed in the same way, and the new one passed. No check has changed.

## A worker that could not join after a flood

`TestKnownLimitAFullOrdererStarvesTheFeedOfAHome` failed once in CI, on a host that withheld nearly half of its CPU. Its worker dials as a flood of 30 s begins, and no heartbeat was confirmed for a minute.
**The cause is not known.** The flood leaves 64 MB queued, which is slow under the race detector, but nothing shows that this explains the last 30 s. To dial before the flood would hide the question, so the test is unchanged, and may fail again.

## The wrong replica was stopped

`TestNewWorkIsRefusedWhileAMajorityLacksRoomOnDisk` failed 2 runs of 10. It fills the first replica's disk and stops the third. But the rig listed its replicas in a map's order, so it sometimes stopped the first, and the other two rightly went on. The rig now starts them by id.

## A cancelled call that left its attempt open

`TestOnACluster/older-cancels` failed once in CI, on a crowded host: the MCP caller heard that its call was cancelled, but the charge before it was never refunded. Twenty more runs passed, and so did one in which the cancellation came 500 ms late.
**The cause is likely, and not shown.** A call that had been handed over was trusted to notice its own cancellation, and one whose answer comes at that moment does not. Whoever reports the cancellation now aborts the attempt in every case. The test is unchanged.

## A call that was still in its back-off

`TestAWriteThatNothingCanProveNamesTheGrantThatItNeeds` failed about once in 25 on a loaded host. **The test was wrong.** Its first call is busy on a lock that no probe can see, so `runWatch` has that call turned away untried for 10 ms, or longer if its goroutine is late. The test counted on its `GRANT` taking longer than that.
It now repeats the call only while it gets that very answer, and the first real try must be accepted. With 300 ms added to the back-off, the old test failed 3 runs of 3 in the same way, and the new one passed. Without the `GRANT` the new one fails.

## A feed that was late once

`TestKnownLimitAFullOrdererStarvesTheFeedOfAHome` failed once in CI at 31e19c1d. An effect took 3.0 s, where 2.7 were allowed, and a plain query took 570 ms.
Ten runs by themselves, four of them at 0693ddee, had at most 134 and 101 ms. That suggests a stall of the machine, but the cause has not been found.
The test compares two waits, so it now runs on the simulated clock, with the same flood and limit. An effect then takes 20 ms. With its fix taken out, it took 14 s in three runs of four. It is built only without the race detector, under which the flood costs 160 s in place of 11.

## A count that met the database's id

`TestPostgreSQL/a_hot_row_loses_no_update` once found two rows in `sluice_progress`. **The test was wrong.** About a second after its first commit a database gets a row for its id, and the test had usually ended by then. It now leaves the id out of its count.

## A clock that took too long to compile

Three cases of `TestClockStep` used up their eight minutes before they had started, at a load of 130. They change Go's package `time`, so the first compiles nearly everything again. CI now does that in a stage of its own. The test is unchanged.

## A wait for exactly two notes

`TestAGatewayLeavesNoKeyOfADumpInAnEmptyDatabase` once waited in vain for two notes, a mark and a primary's. Two sessions that write a note at the same moment both succeed, which is harmless, and the count is then three for ever. **That cause is by reading.** It now waits for both kinds.

## A shutout that failed once

`TestAShutoutRefusesCommitsAndSparesTheEffectsThatWait/unlisted` failed once in CI, and its message was cut from the output. It then passed 480 runs, and 99 under the race detector, far from its limits. **The cause is not known.** CI's summary now quotes each failure.

## A port that another stage took

`TestTheChartsCommandsRunACluster` once found a stopped replica's port in use. **The test was wrong.** It reserved ports only within its own process, and now does so as all other tests do.

## A replay that did not say where it had stopped

`TestNoReplayRepeatsAWriteWhoseRecordWasDropped/the_function_too` twice had a replay fail with "relation does not exist", on a crowded machine. **The driver was wrong.** It closes a lane first, and trusted its memory that the tables exist, though only the other gateway had met their absence. It now looks each time. The test is unchanged, and `TestALaneIsClosedAlthoughItsTablesHaveJustBeenDropped` fails without the fix.

## Tests that demanded a fold

`TestALine` failed in CI after 0.49 s: two followers had given way, where one should have committed. Under freezes it failed 5 runs of 37.

- **The test was wrong.** A follower rightly gives way after 250 ms in a statement, 200 ms behind a COMMIT, 20 ms at a lock or 500 ms of connecting. With the first limit cut to 1 ms, 23 subtests failed. Tests that demand a fold or a follower now lift those limits. The others keep them.
- **The driver was wrong too.** A server frees the rows of the batch ahead a moment before its advisory lock, and on a crowded core it may be put aside just then. Only a follower with a guard waited for that lock. Any other gave way, which rests the line. All followers now wait for it.

Which of the two CI met is not known. To hold the follower back in the test was rejected, since the test could not tell a guarded follower, whose overlap it must keep.
Afterwards the line's three tests passed 31 frozen runs each.

`make shake` is that way of running a test: 20 times, under the race detector, crowded on three cores, and with processes frozen for up to 400 ms.

## One rule for ports

Three Go packages each had a copy of the rule, and one copy had lacked the UDP twin. They now share `socket/ports`. The scripts keep the same rule in Python.

## What is still without a cause

- **The shutout.** It passed 613 more runs without the race detector. One guess was that the last workflow met a gateway whose view still refused commits. In 45 runs the refusals ended at least 4.4 s before that workflow, on a clock that does not depend on the machine, so that is not it.
- **`TestPromisesOnDrawnSchemas/16`** failed in one frozen pass over all 222 tests of the driver, as the only one. A preparation was busy in the stepper's story, and accepted in the fold's. Ten more frozen runs passed. A freeze within one of the preparation's real-time limits would explain it, and busy is no wrong answer. The test now logs why a promise was busy.
- **`TestWhatAPromiseHasReadIsLocked`** met a statement's time-out in one frozen run of seven, probably for the same reason.
