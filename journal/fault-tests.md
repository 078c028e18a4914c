# Fault tests for the code that has goroutines

**The simulator keeps its stand-ins, and a second test runs the real servers on a fake clock.** `internal/lab/faulttest` starts replicas and
gateways through package `node`, and workers through the Go SDK, in one `testing/synctest` bubble. A seed draws the cluster, the workload and the
faults, and the bench's checker judges the history. A seed takes about 1.7 s of CPU. Its first 200 seeds found
[a bug](bugs.md#a-repair-that-changed-gateway-did-not-wait-for-its-undos) that the simulator had passed.

## The problem

The [simulator](simulator.md) runs the real state machine, Raft core, gateway and relay. But it has its own small versions of the replica's server, the leader client,
the API server and the SDK. Those are the parts with goroutines, locks and timers, and only the bench put them under faults: a few faults in a run of minutes.

## The options

| option | for | against |
| --- | --- | --- |
| The simulator drives the real code | one test, and exact replay | Every goroutine, channel, mutex and timer in four packages, and in gRPC, `net/http` and the WebSocket library, would have to go through the simulator's scheduler. A race needs two threads, so the one kind of bug that is special to this code would stay hidden. Not built |
| **The real code in a synctest bubble** | The code runs as it does in production, on two threads, and under `-race` | A seed fixes the faults but not the schedule, so a failure may not repeat. There is one clock, and no true pause |

The two now cover each other's gaps. The simulator has exact replay, clocks that jump, and a view of each disk. A failed fault test keeps its history and logs.

## What the runtime had to change

`socket.Dial` and `socket.Pipe` are variables, and two methods of `socket`'s connections are exported so that a connection in memory can have them.
No configuration gained a field. A partition needs to know who is dialing, which a dialer in each package's configuration would have said. Instead each process's
goroutines inherit a profiler label, which the network reads from the head of a stack trace. So a new caller of `socket.Dial` is under faults with no wiring.

Each seed has a process of its own. A killed server's goroutines cannot be ended, and a bubble will not end while they live.

## That it can fail

Ten deliberate breaks were each run against seeds 1 to 12, which every `go test` runs. Those that passed were run against 100 more.

| break | seeds that failed | how |
| --- | --- | --- |
| the log is not synced | 4 of 12 | a damaged log, or a replica that never catches up |
| the leader client does not resend the commands that nobody waits for | 4 of 12 | effects stay owed |
| a gateway does not ask for its jobs after it reconnects | 6 of 12 | effects stay owed |
| the relay pool starts a job twice | 8 of 12 | the cluster never drains |
| the SDK does not resend a commit | 9 of 12 | workflows fail |
| the SDK calls a commit in flight an abort when it changes gateway | 8 of 12 | two answers about one id |
| the SDK does not number its incarnations | 0 of 12, then 3 of 100 | a duplicate hold |
| a replica keeps its gateways' sessions when its term changes | none of 112 | |
| the leader client resends in reverse order | none of 112 | |
| the SDK does not wait for the answer to an abort that follows a commit | none of 112 | |

We have not shown whether the last three can break a promise on this workload.

## Homes

Four in five of the seeds from 10^12 on have one to three added homes, each with its real copiers, and half of the homes are added under load.
The first 300 fresh seeds found no fault in the system. One failed by the test's own mistake: a worker was killed before it had ever connected, and the test
asked about workflows that therefore never arrived. They now count as lost with their worker. Another 250 passed at 789831c.

## What it does not cover

PostgreSQL, approvals, TLS, HTTP callers, services that cannot deduplicate, and a writer that waits for a slow reader.
A goroutine that waits for a mutex stops the fake clock, so writes to connections never wait, and only syncs of the log and of Pebble's tables take time.

## Changes to existing tests, reviewed

**Five checks had become weaker between 8c2a258 and fd9959c5, and one of them had already been put back.** The review went through every modified or deleted line of a test,
checker, script, mutant or workload, and through the short insertions into existing tests. For the commits that renamed or moved code, it compared the numbers, comparisons and assertions on each side.
No file in `workloads/` and no limit of the simulator changed. Pinned seeds keep their plans, since each new feature has its own dice and a range of seeds that starts above the older pins.

| commit | what became weaker | now |
| --- | --- | --- |
| ea9da72 | The traffic of the homes' fault tests waited for its mails, so at most 48 were owed, and commits stopped while a home could not deliver | It runs freely again, with its first limits. See below |
| 56b1b37 | After a poisoned entry, the recovery no longer had to find exactly two commits | Restored, and it passes |
| 78a8bf1 | The scripts no longer checked that the indexes of attempts and deadlines end empty | Restored, and it passes |
| b754cdc | The simulator let any attempt outlive its lease if the log called it detached | Only a submitted one may be detached |
| 52f4a70 | `a-paused-local-gateway` accepted a repair | 90070ce had restored it, and fixed the gateway |

**With that traffic restored, the homes' tests failed on two shared cores under `-race`, and much of the cause was their own disk.** `TestHomesAreAddedUnderLoad` twice failed to make
60 commits in a minute, with 52 and 64 aborts. In three traced runs all 278 aborts were the refusal of a record that is owed 100 writes (P9), and every refused workflow got in at its second attempt.
From then on commits rightly keep pace with that record's writes, which go one at a time. Those had slowed from 13 a second to 1.5, because Pebble's disk in memory copies the whole file
at every sync, and the race detector checks every byte of the copy. So the longer a run took, the longer its logs were and the slower it became.

`crashDisk` now puts that copy off until a crash, and a test compares it with Pebble's disk on random writes, syncs and crashes. Three copies of the test on two shared cores took 40 to 59 s,
where the one that we let finish had taken 159 s. No limit or workload changed. For a while the last wait had allowed a minute for every 48 mails. That was weaker, and it is one minute for all of them again.

**These tests still have a floor.** Six copies on two cores, at a load average of 220, had about a quarter of a core each, and all failed: three with each disk. Heartbeats went unconfirmed, and with the old disk workflows
ran out of their own minute. Few or no attempts were open, so admission was probably holding the Begins back, but we did not trace that. Sluice promises no rate there. We kept the limits, since a longer wait would be less strict.
On two cores shared with other work, at load averages of 46 to 225, all of package `node` then passed under `-race` in one run of 587 s. That is close to Go's default ten minutes, so pass `-timeout 30m` as `make test` does.
With the log's sync removed, the test of lost power fails on the new disk. Every other Go package had passed under `-race` on two shared cores.

These changes were sound:

| commit | change | why it is as strict |
| --- | --- | --- |
| da102dd | The test of a dead caller's queue is set up again if its holder was aborted | Only if the test itself was silent for three quarters of `idle`, which is the bound that the guarantees give. Otherwise it fails. Its assertions are unchanged |
| 44da8bf | `room_test.go` has an operator retry a parked undo | The rule changed, because an automatic resend could repeat an undo made by hand. The balances are the same, and one send is allowed where there were eight |
| bcf3163 | A PostgreSQL test waits for an undo before it repeats a call | The call names no resources, so nothing orders it after another workflow's undo |
| 63c8621, dd95bbf | The audit's flood sends heartbeats first, and its Aborts from another process, 32 starts at a time | Its rate, limits and checker are the same, and nothing bounds the Aborts in flight. It no longer has a heartbeat wait behind the worker's own unsent requests |
| 734d689 | An arrival that a killed worker never logged counts as lost | Its outcome and effects are still checked |
| 9433d93 | Tests of a restore resend what it has parked | The rule changed, and the effects are still counted |
| 8e95154 | Three tests of retry slots and hints went | So did those mechanisms. Tests of order replace them |
| 78a8bf1 | The record cache's test went, and a hand-over is measured in attempts and not in rows | The first moved to `table.Pages`. The second's limit fell from 10 to 4 |
| ea88613 | The scenarios' functions wait for their Begin | They always had. Starting ahead has scenarios of its own |
| 9c5be2f, d38717f5, 4aad2ee8 | Tests of a recorded function that makes a call, a nested function that throws, and a direct run of a submitted id expect other results | Each rule changed, and each test pins the new result exactly |
| 6c430b7 | At most 12 of package `node`'s tests run at once | The process ran out of files. Each test is unchanged |

### A second reading

The review's own changes, and the last few by others, were read again by somebody who had written none of them. One was weaker.

| change | was the test wrong? | is it as strict? |
| --- | --- | --- |
| f17aa4b1, a minute for every 48 mails | No, its disk was slow | **No.** Restored, as above |
| 7c800a91, the order of an abort's undos | Yes. A reconnection may cause a repair (I11) | Yes. On one connection it demands the same list, and otherwise an exact one |
| 7c800a91, `TestSendNeverWaitsAndKeepsTheOrder` | Yes. It timed its sender | Yes, about order and about not waiting |
| 7c800a91, the restored home and `sluice status` | Yes. That command must fail until the home is back | Yes. The same checks remain. The rest of that commit only adds checks |
| 002bf0e4, a test that no longer runs in parallel | Only its company changed | Yes. But that commit also lets `AddHome` wait without a limit for a slow leader, and no test showed that wrong addresses are still refused. One does now |
| 9c5be2f, `test_a_recorded_function_cannot_hide_calls` | The refusal that it expected is no longer the rule | Yes. It forces the repair that would lose the hidden charge, and demands one charge and no refund |
| d38717f5, `throwing` | Yes. It expected a rollback that could lose the caller's writes | Yes. It still checks that the nested function's writes vanish, and that a harmless error keeps the caller's |
| 4aad2ee8, a direct run of a submitted id | The rule changed, as [the guide](../docs/durable.md) says | Yes. It expects one exact code, and no effect |

A trial outside this repository changed its scripted model to abort when a call is denied. That test was wrong: its checker forbade a commit after a denial, which the guide allows.
The checker is the same, and a denied call that ran anyway would still fail it. But the trial no longer commits after a denial under faults. `anAgentIsDenied` covers that without faults.

## Five failures on a starved machine

Each of these had failed once at a load average of 85 to 230. Two cores alone did not make the abort's test fail in 163 runs. **Stopping the process at random, for up to a few seconds, made four of the five fail,**
since what matters is mostly a silence, and not slowness.

| test | cause | what changed |
| --- | --- | --- |
| `TestARepairOfMoreThanAMessageHoldsStillCommits` | Under `-race` its first run takes 4 s alone, and 54 s in a process that also runs the homes' tests, with no reconnection and no read repeated. We suspect the race detector's shared state. When stopped, it failed in another way, by [a bug](bugs.md#a-workflow-that-had-read-over-16-mib-failed-for-good-when-its-gateway-was-lost) | The SDKs. The test has the same limits, but no longer runs beside others |
| `TestAnAbortUndoesTheNewestFirstAndLeavesNothingElse` | The worker reconnected. To validate the failure, the gateway then repeats a read, and must first undo the hold that hides it (I11). Every hold was undone, in order. 4 of 22 runs | The test counts connections, and allows one more hold and undo for each. A second test forces the move. 0 of 64 runs |
| `TestSendNeverWaitsAndKeepsTheOrder` | Its reader gave up after a second of silence, as a replica should. So the test timed its sender | It reads the socket itself, with a minute for all frames |
| `TestAnAbandonedAttemptAbortsAtItsDeadline` | Its Commit lacked `calls`, and was refused if it came before the gateway had dropped the attempt. That is 1 of 560 runs, and 0 of 560 with `calls`. The first failure's output is lost, so it may have had another cause | Nothing, since ea88613 had added `calls` |
| `TestAHomeIsAddedBackedUpAndRestoredAsTheGuideSays` | Found by reading. It required `sluice status` to succeed one line before it waited for the restored home, and until then that command rightly fails | The same two checks, in the other order |

A sixth turned up on the way. `AddHome` gave up after 5 s with "finds no leader ... replica 1 is LEADER", and called that the operator's mistake. It now waits for as long as a replica says that it leads.

## The console's test with 20,000 open workflows

On a machine with four times as many busy threads as cores, the console showed 19,608 open workflows. The test's set-up had not looked at the answers to its Begins.
It now sends again a Begin that is refused as `OVERLOADED`, as an SDK does, and fails on any other error. Its checks are unchanged.
A second reader found it as strict, by reading: the console must still show exactly 20,000, and no limit was changed.
