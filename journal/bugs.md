# Bugs

Every bug that a test or a review found: its symptom, its cause and its fix.

## An add to a nested field overwrote what lay on the way

- **Symptom.** With `field = "a.n"`, an add to `{"a":"keep me"}` committed `{"a":{"n":2}}`.
- **Cause.** A missing number counts as 0, and nothing asked why it was missing.
- **Fix.** The add is refused unless all that exists on its path is an object. `record.TestApply`.

## A reversible call whose reply was lost stayed in the outbox for good

- **Symptom.** After a change of leader, an account could stay unsettled and a compensation unsent for as long
  as the gateway lived, with nothing parked.
- **Cause.** A posting's job travels in the reply to its Post. If that reply was lost and the try had ended or
  moved before the Post was sent again, the second reply had no job. The job stayed with a live gateway that
  had never heard of it.
- **Fix.** A Post that comes too late has its job given out again as an ordinary one. Script
  `posting_whose_reply_was_lost`.

## A second copy of a command aborted its workflow as invalid

- **Symptom.** A correct workflow aborted, not retryably, with "sealed with a call in flight".
- **Cause.** A Look or Read that is resent just before its answer arrives is applied twice, and the second
  copy may have to wait.
- **Fix.** A seal ends whatever waits its try still has. Script `duplicate_look_is_still_waiting_at_the_seal`.

## The second copy of a refused posting was admitted, and never sent

- **Symptom.** A job with no courier, and its resources busy for good.
- **Cause.** The first copy of a resent Post was turned down as overloaded. The second found room, and its
  reply, with the job, was dropped as a duplicate.
- **Fix.** A try remembers the last Post that it was refused, and refuses that and any before it. Script
  `duplicate_of_a_refused_posting`.

## An invalid call or commit changed the run

- **Symptom.** After a Call or Commit was refused for naming the wrong run or index, the calls made so far
  were gone or had a hole. A plain Commit could then commit an empty run, or never succeed.
- **Cause.** The gateway moved to the new run and placed its calls before it had checked the whole request.
- **Fix.** A refused request puts the run back as it was. `node.TestBadInputIsNamedAndChangesNothing`.

## Two requests were not checked

- **Symptom.** Beginning an open try again with other input was answered OPEN, and carried on with the old
  input. GetOutcome put an id of any size in the log.
- **Cause.** Under lazy claims the log has not heard of a try that has only read, so it cannot compare inputs.
  GetOutcome checked only for an empty id.
- **Fix.** The gateway checks both. `node.TestBadInputIsNamedAndChangesNothing`.

## A short `outcome_memory` could let a try commit twice

- **Symptom.** Found by reading. With `outcome_memory` below a try's timeout, a resent seal that arrives after
  the outcome is forgotten opens the try anew.
- **Cause.** Once its outcome is gone only its deadline stops a try, and nothing related the two settings.
- **Fix.** The configuration must have `outcome_memory` at least `max_timeout`. `catalog.TestAMistakeNamesTheFileAndTheField`.

## A list could be too large for the line that carries it

- **Symptom.** Found by reading. A thousand parked effects with large arguments, or workflows with large
  scopes, make a reply over the 64 MiB of a frame. The gateway would drop its line, and ask again on the next.
- **Cause.** Pages were bounded in items and not in bytes.
- **Fix.** A page also ends at 2 MiB. `txn.TestAPageIsBoundedInBytes`.

## A small seal could commit a job too large to send

- **Symptom.** Found by reading. 256 adds to a field of a 256 KiB record make an effect of 64 MiB, which no
  frame holds, so it could be committed and never delivered.
- **Cause.** Only the seal was bounded, and each add writes the whole record.
- **Fix.** Such a seal aborts with TOO_LARGE, naming the record. `txn.TestManyAddsToALargeRecordAreRefused`.

## The status named replica 0 as the leader

- **Symptom.** `sluice status` always said `replica 0`, which was noticed when a fault had to be aimed at the leader by hand.
- **Cause.** The state machine writes the status and does not know who leads, and nothing else filled it in.
- **Fix.** The replica that answers does. `node.TestTheStatusNamesTheLeader`.

## A gateway that came back from a partition stopped the whole cluster

- **Symptom.** On separate machines at 3,000 workflows/s, a gateway and the leader were cut off for 8 s. After the cut
  healed the replicas applied almost nothing, and handed the leadership round, from term 2 to 59 in 90 s, until the run was stopped.
- **Cause.** The gateway sent again thousands of Posts whose tries had moved on. For each, the outbox looked through all
  its jobs for one to give out anew, and there are more jobs the slower the machine is. That took 90% of every replica's time.
- **Fix.** The outbox indexes the jobs of reversible calls by workflow. See [separate-machines.md](separate-machines.md).

## A repair, a probe or a resumed Begin could be too large for its line

- **Symptom.** A workflow that had read 17 MB and needed a repair broke its worker's stream, and aborted. The replies to
  a stale seal, a probe and a resumed Begin had no bound either, and could have broken a gateway's line again and again.
- **Cause.** They were bounded by `max_calls`, and not in bytes. Postings also carried payloads that no gateway reads.
- **Fix.** Each leaves out the values that do not fit, and those are asked for one by one. `txn.Test*BoundedInBytes`,
  `node.TestARepairOfMoreThanAMessageHoldsStillCommits`.
- **Left.** A Begin that resumes a try carries all its receipts, so a try that has read more than 16 MiB
  aborts as TOO_LARGE if it loses its gateway.

## A reversible call to a dead service blocked its caller past the deadline

- **Symptom.** The try aborted at its deadline, but the call did not return until the service came back.
- **Cause.** The goroutine that answers a call is the one that delivers it, and a delivery must not stop.
- **Fix.** A timer responds with the outcome, and the delivery goes on.
  `node.TestACallToADeadServiceEndsAtTheDeadlineAndIsStillUndone`.

## Found by the simulator

Each seed failed at about its fix's parent commit; on later code it may take another way
(journal/simulator.md). Most of these need opaque tools, which no stub workload has.

### Wrong answers and wrong final states

| symptom | cause | fix |
| --- | --- | --- |
| A committed opaque write vanished (seed 60). | It was released while another try's undo on that resource was still owed, and the undo landed second. | A held effect waits for compensations that overlap it. 8bf6a2b |
| A run's two writes landed out of order (12). | One was on a prefix and one below it, and lanes order only equal names. | A run's overlapping held effects are chained. 2ab4b78 |
| A run committed with a read that lacked its own effect (72). | A cached answer was named after the earlier calls that were *made*, so it was reused when one that had failed now succeeded. | It is named after those that stand. 02db9bf |
| An undo wiped out a later call of its own try (406). | A repair withdrew a posting, but not a wider one made on top of it. | Withdrawing takes the later overlapping ones too. 57f7927 |
| None: seen while reading for the above. | A commit sent a held effect and the undo of the run's own unwanted posting side by side. | The posting is undone before the seal. 1465fb8 |
| None: seen while reading for the above. | An abort's compensations could overtake those of a repair that were still on their way. | All of a try's compensations form one chain. 986eaed |
| **A run that was told a balance of 0 committed when it was 1** (497). Records had the same flaw. | The review checked a get against one base, fetched a newer one to make a later refusal firm, and sealed that. | The review repeats until a pass fetches nothing. bd10529 |
| A false refusal in a repair (165). | The repair gave answers that depended on a call that had failed, and that succeeded in the next run. | Those must be asked again. 4358085 |
| A run committed with a read that lacked its own credit (610). | The client answered the credit from its transcript just after the gateway had undone it. | The gateway makes such a call before one that depends on it. 04139e9 |
| A false refusal ended a workflow (12484). | The try had been aborted and its postings undone; the query that confirms a refusal did not ask whether it was open. | That query goes through the try. ae79d5f |
| An effect was parked as refused, and took effect (21978). | A list of assigned jobs arrived after one had ended, and the pool ran it again under the same grant. | The pool remembers what ends during a recovery. f7f6423 |
| A reversible call took effect after it was settled as refused (131854). | A try resumed on the same gateway got the same grant, and each sender thought that its copy was the only one. | Only a resent command keeps its grant. 1d31a32 |
| A reversible call landed after its try's later ones, so the undos left the wrong value (1001235). | The gateway believed a refusal whose report was ignored, because the job had gone to another courier. | A call waits for its own try's unanswered postings. 23115b2 |
| **An effect took effect twice** (1085103). | A late RETRY met the effect parked again, after its retry had landed. | A resolution names its round. 2dbb175 |
| A foreign write was reported where there was none (16638). | An atomic job in doubt was split, and its first part met the versions of the rest. | Not split, 6f0b83e; then made moot by `driver.Atomic`, and removed. |

### Never settling

| symptom | cause | fix |
| --- | --- | --- |
| One try was repaired 183 times, with no other in its way (15). | Repeating one stale read undid the try's own postings, which made another of its reads stale. | An undo drops the reads that it spoils. 87aac3a |
| The same, 300 times (20723, 25504). | Making one call again undid the other calls of its tool as "replaced", and they did the same to it. | A call that the last run made too replaces nothing. eecab91 |
| The same, 108 times, with a short `record_memory` (126209). | Reads were not refreshed while a sealed run repeated another, so they fell behind the horizon. | They are. 7414e7e. Records had the same flaw: see below. |
| Two tries repaired each other 290 times (16783). | Holding any part of a prefix let a try pass an older claim on another part. | It must hold all of it. 8984646 |
| The oldest sealed try waited two minutes (853). | Younger reversible effects overlapped in time, and a held effect claimed nothing against them. | It claims quiet. 47dd27a |
| 9 commits and 608 aborts in two minutes under `claims = "begin"` (823). | An old try waited for each wave of holders to reach the gate, where its own scope then killed them. | A deadlock that a scope makes certain is ended at once. 5f01f5e |
| No commit and 3,251 aborts on one scarce account (20178). | The oldest debit waited for others' pending ones, and new ones kept coming. | After one budget it keeps them out. 045efd5 |
| One workflow was refused 243 times (3002628). | Its service's lane always had a job in flight, which filled `concurrency`, so no reversible call got in. | One always may go. 44916aa |
| A gateway refreshed an aborted try until its deadline (16241). | The abort had overtaken the Begin, and nothing told the gateway. | A refresh asks for the outcome. 3798755 |

## Irreversible effects on one resource could land against epoch order

- **Symptom.** Found by the independent audit. Two workflows each overwrote x and y through irreversible
  tools, and the service ended with x from the second and y from the first.
- **Cause.** Only bufferable effects were ordered by their resources. Irreversible ones were taken to commute,
  as bookings do, unless they had an ordering key. The unsafe choice was the default, and the simulator's
  irreversible tools all happened to commute.
- **Fix.** Held effects on one resource go out in epoch order unless their tools declare `commutes_with`.
  `catalog.TestHeldToolsAreOrderedUnlessTheyCommute`, and the audit's probes.

## A reversible call overtook its own workflow's held write

- **Symptom.** Found by the independent audit. A held write of "first" and then a reversible write of "second"
  to one resource committed, and left "first".
- **Cause.** Only opaque reads were stopped from following a held effect that they overlap.
- **Fix.** A reversible call in that place fails in the same way, unless the two commute. The audit's probes.

## A gateway's recovery never ended under load

- **Symptom.** On separate machines, 33 workflows got their last effects up to 74 s late, when the load ended. All
  followed a second change of leader. After the first, the replicas also applied more slowly.
- **Cause.** On each new connection a gateway pages through its jobs until a page is empty. With a round trip of
  milliseconds there was always a newer job, so it asked for ever, and each page looks at every job. The recovery for
  the next connection waited for that one, and so did the jobs whose pushes had been lost.
- **Fix.** A recovery ends at the position of its first page. `gateway.TestARecoveryEndsWhileJobsKeepComing`.

## After all replicas restarted, the cluster refused work for a minute

- **Symptom.** `disaster.toml`, seed 527398299, on a busy machine: 37,933 workflows failed as overloaded, and
  121,000 were open at the peak. Nothing was wrong, but much was refused.
- **Cause.** Two things. Replaying ten seconds of log took the replicas up to 15 s. Then every open workflow made
  its next reversible call at once, and those beyond the ledger's `concurrency` were refused. Each refusal aborted
  a try, whose compensations and second try kept the ledger full.
- **Fix.** Reversible calls stand in a bounded line (`txn/line.go`, script `line_for_a_full_service`), and
  checkpoints are 4 s apart. The script `duplicate_of_a_refused_posting` now gets its refusal from a full backlog.

## Reads that together took longer than `record_memory` were repeated until the deadline

- **Symptom.** Found by reading. With ten reads of 1 s each and a `record_memory` of 3 s, a sealed run repeated 56 reads
  and aborted at its deadline, though nobody had touched its records.
- **Cause.** While a run was sealed only its opaque reads were refreshed. By the time it had loaded its last
  record again, the first had fallen behind the horizon.
- **Fix.** Records are refreshed too, if their value is the very same, so that nothing changes under a review.
  `gateway.TestReadsThatTakeLongerThanTheRecordMemoryAreRepeatedOnlyOnce`.
- **Left.** A *single* read that always takes longer than `record_memory` cannot be believed while others write. Its try ends at its deadline.

## Tests that were changed after they failed

Each was checked by a reader who had not made the change.

| change | verdict |
| --- | --- |
| Simulator: a predicate is no write | Right for records (guarantee 4), but **too lax**: it also took an opaque refusal for a predicate, which may be overtaken by an add. That now counts as a read. |
| Simulator: copies of one write share their refusal | Right. A service that refuses a request and applies a copy of it breaks the contract of `refuse_statuses`. A courier's own resends are still refused independently. |
| Simulator: a dead worker's stream is reset in the end | Right. The stream stays open while the host is down, and the lease must still end in time. A real gateway has TCP's keep-alives, which no test covers. |
| Simulator: `commutes_with` on its irreversible tools | Right. Bookings commute. Mails do not, but saying so leaves their order to the ordering key alone: `ordering-keys-ignored` fails 22 of 200 seeds. It left the new default **untested**, so `stamp` was added: without the default, 11 of 200 seeds fail. |
| Audit: one write for each call | Right (guarantee 2), but **too lax**: any subsequence passed, so a skipped write went unseen. Now the writes must be exactly the replay's. |
| `duplicate_of_a_refused_posting` is refused by a backlog | As strict. It fails when the try's memory of the refusal is taken out. |
| `ordering-keys-ignored` in the bench column | Right. The checker still finds 5 violations now that effects are ordered by default. `own-effects-unordered` remains a mutant, and the checker's rule for it has a test of its own. |
| `hash/maphash` in the state machine | Harmless. The seed decides only the order of `Table.All`, and its 13 callers sort, take a minimum with no ties, or do what commutes. Checkpoints do not go by it. The twin in every script has another seed. |

That reader changed two more, both in the audit, and [the second audit](audits.md#changed-tests-read-again) read those:

- **The probes of mixed opaque writes** took a call that failed with `INVALID`, as guarantee 3 says it does, for a write.
  Now every commit must succeed, and exactly the calls that succeeded must land, in order. Only a reversible call after
  its own workflow's held write may fail. With that failure taken out of the gateway, the probe fails.
- ***Newest first*** failed once in 149 (`edges`, lazy, seed 310209). The rule is for tries with one run. This one was in its
  second, and had rightly undone a credit before it made a debit, but its worker was killed before it logged a call of
  that run. A worker now logs a repair when it is asked for one.

## A gateway's drain stalled workflows for ten seconds

- **Symptom.** Found by the second audit (F7). After SIGTERM, workers on every gateway stalled for 6 to 11 s, and
  with `idle = "6s"` 40 of 2,198 healthy tries aborted.
- **Cause.** A stream was frozen until its calls to services that cannot deduplicate were answered. That counted
  calls which had not been sent, and which waited for a resource that another try of the frozen stream held.
- **Fix.** Only calls that are with a service hold a stream up. The others are no longer sent, and move with their
  try. The audit's `rolling` and `machines` plans, unchanged, then passed with no such abort.

## Two answers that misled

Both were found by the third audit, and neither changed a commit, an effect or a lease.

- **A heartbeat for another token's lease was answered as a renewal** (F5). The state machine skipped it and said nothing,
  and the gateway took silence for a yes. The reply now names such heartbeats, and their senders get `LEASE_LOST`.
- **After an operator's abort, an HTTP try's reads still answered** (F6). A read logs nothing, so its gateway never heard.
  A unary call now asks the leader first. A stream's calls do not, since that would add a query to every one; the API says when they hear.

## A breaker that never closed

- **Symptom.** Simulator seed 474139833733. Two mails were parked in doubt in turn, over 50 times each, long after their service was back.
- **Cause.** The breaker was open, and the service took one job at a time. Each job waited longer than its key's lifetime of 1.5 s,
  took the probe's turn, and gave up without sending. The next job came too soon after that for a turn of its own, and did the same.
- **Fix.** A turn that is not used is handed back.

## A gateway that could not join exited as if all were well

- **Symptom.** Found by reading. With settings too large for one command, `sluice serve` would exit with 0 and say nothing. That takes 32 MB of tools.
- **Cause.** Any error from joining was taken to mean that the gateway had been told to stop.
- **Fix.** It returns the error unless it was. `node.TestAGatewayThatCannotJoinSaysWhy`.

## Found by reading, and by an old store

- **A stuck leader handed over to a follower that was as stuck.** It chose by the log, which a follower with a stuck machine
  still saves. Followers now say how far they have applied and whether they are stuck, and the leader stays if neither would do better.
- **A replica could not move without a risk.** The other two had to restart to learn its address, on `--trust-disk`. `--replicas @FILE` is read at each dial.
- **After a rolling restart the last gateway stayed idle.** Workers now return to their first one. In `rolling.toml` at full rate, on a
  machine too busy for its waits to mean anything, no workflow failed, and the three gateways went from 0.08, 2.04 and 1.06 cores to 0.81, 0.95 and 0.92 in 30 s.
- **The checker passed an effect that was a minute late.** It now [has a limit](../internal/lab/README.md#late-effects), which is 28 s for Tidewater. The most overdue
  effect was at 5.4 s or less in the runs at full rate, and at 7.9 s of 91 allowed in `disaster.toml` at a tenth.
- **Every new id read a block from the disk, a catching-up follower held commits up, and the sweep forgot its place:** see [age](age.md).

## Reports that were never sent

- **Symptom.** After a mail outage of 270 s at 3,000 workflows a second, the load ended and a drain stuck for good with 58,914 effects
  owed. The check failed with 52,771 violations, all of them mails that were not delivered yet, or the stuck drain.
- **Cause.** A lost wake-up in e99badf's uplink. When the ride timer fired, the writer boarded the held commands, and then took the lock
  again for `next`. A report that came between the two found the timer marked as running, and so did not start it. Neither did any
  later one. Under load an awaited command soon took them along, which hid it.
- **Fix.** By accident: bea22cb rewrote that code, and `depart` now boards and clears the timer under one lock.
  `uplink.TestEverySendIsWrittenWithoutLaterTraffic` fails on e99badf in 10 runs of 10. The simulator has its own uplink, and could not have found it.

## A stale balance committed, past a page of the shelf

- **Symptom.** Found by reading, and then shown by the script `forgotten_row_hides_its_page`: a run that had read a balance of 5 committed
  after another had made it 2. No run under load has shown it, and the first 200 seeds do not.
- **Cause.** A row that is made from the shelf does not know when its value last changed. If it changes nothing, as when its entry
  is refused, and then stays a row, forgetting it hid the shelved value and left the horizon where it was. The page would have moved that,
  but can last 100 ms longer. In that time a read from before the change, and so older than `record_memory`, was believed.
- **Fix.** Hiding a value moves the horizon past its page. The mutant is `hidden-page-keeps-the-horizon`.

## A person who answers at once

322f07e changed the simulator after seeds 966222063058 and 966222070234 did not settle. This is the verdict of a reader who had not made the change.

- **The test was wrong.** The person missed any one request by chance, and the caller tried again for ever, so no system could promise an end in 120 s.
- **The replacement was too lax.** Any `DEADLINE` of a try that had asked was put down to the person, so their haste could cover for the system.
  With every request expiring in half its time, 400 seeds passed. Now only an expired request counts, and it must have had its whole
  time since the try's first commit or its last accepted yes (`checkLapse`). That break, `request-expires-early`, fails 17 of the same 400.
- **They are slow for want of capacity.** In both, 24 workflows share one key, on a service that takes one job at a time and 100 ms
  on average for each. A run that asks must undo its reversible calls for whoever is next, and make them again after the yes or the expiry.
  In the second seed the ledger got 977 calls in 99 s, 328 of them compensations. In the first the store got 289 in 67 s, and a call queued for as
  long as 18 s. This is the price of "it blocks nobody", and was left as it is.

The other tests and checks that changed between b8d1485 and d65ca62 were read as differences, and none was loosened: they follow a
rename, a new field or the framed stream, or ask for more. The new check for late effects is off where the faults are unknown (`FaultsUnknown`).

Half of all seeds now have workers that take shortcuts and run ahead of `Begin`, and 8% have [lagging reads](reads.md#the-trap). That sends those
seeds another way, some old failures among them: the two above now take 78 s and 69 s. After these changes 20,000 fresh seeds
passed, from 449900161305.

## Two overloads that fed themselves

- **A hot record never worked off its queue.** Each hand-over ran every waiter, so it slowed as the queue grew.
  See [hand-over.md](hand-over.md), and `txn.TestAHandOverLeavesTheRestOfTheQueueAlone`.
- **Workers left a gateway that was only slow**, and resuming their tries made the next one slower, until their leases ran out.
  See [overload.md](overload.md), and `client.TestABusyGatewayIsLeftLater`.

## Two more answers that misled

Both were found by [the audit](audits.md#findings), whose probes are their tests on real processes. Neither changed a commit or an effect.

- **A repeated yes for a replaced preview was answered as a success** (F8). It was taken for a resend. Now a resend succeeds only while the workflow
  has no other preview waiting. That first fix also refused a gateway's own resend of a yes that had counted, as its second reader saw. Those are now known by their command.
  **The price:** a *client* that lost the reply and asks again can be refused while a repair or another branch asks, though its first yes counted.
- **A repair's repeated reversible call answered `OK` after an abort** (F9). It logs nothing, so its gateway never heard. It now asks the leader first.

## Three more changed tests

Each was read by someone who had not made the change. [The audit](audits.md#changed-tests-read-again) has the verdicts on its own.

| change | verdict |
| --- | --- |
| Simulator: `checkLapse` (a3f0b4b, 9b048cb) | Right: `since` is never later than the question, so it blames the system for nothing. But **too lax**: a request that ended at a deadline of the caller's own was not checked, and still counted against the person, who then answered at once. It no longer counts. 400 seeds pass, and `request-expires-early` fails 16 of them. It knows an expiry by its message, which the script `approval_time_and_bound` pins |
| `approval_is_validated_afterwards` expects a copy of the first yes to be refused (91fdcd5) | Right, and stricter: the old expectation contradicted guarantee 7. But it had been the only script with a resend that succeeds, so one was added. `approval_belongs_to_one_try` now shows the price above |
| `TestThreadsFollowTheLoad` has lower loads (63b750f) | Right. Each step still takes the branch that its story names, and no expectation changed. But it passed with the old threshold for giving a thread up, so a step was added that does not |

Those tightenings, and the tests that changed after them, were read by a third person. None is laxer.

| change | verdict |
| --- | --- |
| `checkLapse` skips a caller's own deadline (c267b6f) | Right, and stricter. It fails on the same cases as before, and the person is hurried less often. 600 seeds pass |
| The two approval scripts (c267b6f) | Right, and they only add. Refusing every resend fails one of them, and accepting a resend while another preview waits fails both |
| The step added to `TestThreadsFollowTheLoad` (c267b6f) | Right, and it only adds. It fails with the old threshold of 0.7 |
| The audit's restore probes (5c8be59), read and not run | Right, and stricter: the old one left to chance whether a write was owed, and now each case is made on purpose. No assertion or limit went. `record_memory = "10m"` makes the test harder, as the backup must hold the old value. But that record is now long quiet, so none that was delivered *just* before the backup is tried |
| The audit's narrower *newest first* (5c8be59), read and not run | Right, and stricter: it only adds conditions to the excuse, and dates an abort no earlier than it happened |
| `TestAForeignWriteIsShownAndStopsOnlyItsRecord` (c6d4ac2) | Right, and stricter. The old one relied on a read of a parked record being answered, which was the bug. The commit's refusal is still expected, and now the call's too |
| `drain_rate = 4` for some of the simulator's services (e1e0949) | As strict: it draws no dice, changes no limit, and seed 585077320448 fails with and without it. But it seldom binds: 600 seeds pass even if a paced queue is never woken. Only `backlog_drains_at_its_pace` notices that |
| The catalog's defaults, the scripts' and the fuzzer's new verb, `doubleQuotes` (c6d4ac2, e1e0949) | They only add |
| `FuzzFrames` compares bytes, and not text (7647c69) | First judged as strict, which was wrong: see below |
| `TestAWorkflowsHintDoubles` leaves no appointment free (593e3ed) | Right. Its expectations are the same, but it now speaks only of a workflow without an appointment. `TestAnAppointmentGoesBeforeNewcomers` has the other kind |

A fourth reader checked the last two again, and all that changed after 09f198b.

| change | verdict |
| --- | --- |
| `FuzzFrames` (7647c69) | **Laxer.** Its bytes came from the encoder under test. With an encoder that drops `tool`, the old target fails and that one passes. It now uses `proto.Equal`, and fails |
| `TestAWorkflowsHintDoubles` (593e3ed) | As strict: the same seven hints, for the only workflows whose hints are still meant to double |
| `link_test.go` calls `newConn` (a689d63) | As strict: only a name changed. `presence_test.go` (2a8d0db) only gains a test |

## A leader that was never idle never finished a checkpoint

- **Symptom.** While 1.8 million mails drained on a crowded machine, the leader grew by 2,474 MB, and gave it back when the drain ended. Its followers did not. [outage.md](outage.md)
- **Cause**, from reading and not from a profile. A checkpoint took one step of 128 rows for each task, and a saturated machine has few and large tasks. Changed rows stay in memory until a checkpoint has them.
- **Fix.** Once the next checkpoint is due, the one under way gets as much time as the tasks take.

## An answered question was still listed

Found by the audit (F10). A gateway that was cut off with the old leader listed a request for approval for 0.27 s after the new leader had taken its yes. The list now goes through the log.

## A dead HTTP client's tries expired one after another

Found by the audit (F4). The answer to a wait counted as a sign of life, so each queued try got an `idle` of its own. Silence is now the caller's:
[leases.md](leases.md#callers-without-a-lease). Idle tries that stood behind each other also cost a sweep of 100 ms each, and now go in one.
Tests: `TestADeadCallersQueuedTriesDoNotEachGetTheIdleLimit`, and the scripts `absent_callers` and `idlers_go_in_one_sweep`.

## After a restore, a record that was to be refused showed its old value

- **Symptom.** The audit's probe timed out (F11). A test on a real cluster showed that nothing hung, but that the read was not refused either. It
  returned the backup's value, and only the commit was refused, with `FOREIGN_WRITE`. So the probe waited for the effect of an aborted workflow.
- **Cause.** Only reads through the log looked at whether a record was foreign, and most reads are queries. Nothing could commit on the old value, but an agent could see it.
- **Fix.** A query for a foreign record sends its gateway through the log. Test: `TestARestoredRecordWithAWriteOwedIsRefusedUntilThatIsSettled`.
- **A test changed with it.** `TestAForeignWriteIsShownAndStopsOnlyItsRecord` made a call on a parked record, and expected the commit to be refused. It now
  makes that call before the write is parked, with the same expectation, and also expects a later call to fail.

## A peer that never read kept its stream for ever

Plain frames had no write deadline after the greeting. A write now has one to two leases. Test: `TestAPeerThatNeverReadsIsHungUpOn`.

## Two ways to starve

Found by one seed of the simulator in 70,000. The retry of a try that lost a deadlock was the youngest again, and could lose for ever. And a reversible call that waited behind a look
took no ticket, so later looks could keep it out for ever. [deadlocks.md](deadlocks.md)

## A gateway that a live caller had left called it absent

- **Symptom.** Found by reading. A unary caller whose Begin got no answer sent it again to another gateway, without raising `hop`, and worked on there.
  After `idle` the first gateway logged that the caller was absent, and the try aborted if another was waiting for it. That had worked before there was presence.
- **Fix.** A try that two gateways have begun at one hop is never absent, and has only the plain idle limit. Test: `TestAGatewayThatALiveCallerHasLeftCannotCallItAbsent`.

## A follower that was far behind held up the leader

It dropped entries once it had 64 MB to apply, and the leader read and sent them again, 2 MB in a turn. It now saves them, and is fed in bites: [scaling.md](scaling.md#why-and-what-changed).
Tests: `TestFeedingAFollowerTakesAQuarterOfTheTime`, and the scripts `follower_applies_slowly` and `leader_outruns_every_follower`.

## A replica's memory crept upwards

Pebble's cache was spread over an arena for each thread: [age.md](age.md#memory-that-crept). Test: `TestThreadsHaveNoArenasOfTheirOwn`.

## A busy gateway lost its workers' leases

- **Symptom.** One gateway, suddenly offered twice its capacity, committed 27 workflows a second, and 56,954 lost their leases. [scaling.md](scaling.md#too-much)
- **Causes**, in a milder reproduction on one machine. Heartbeats waited behind the whole backlog in Go's scheduler. Connections to services took every file, so a worker
  that had hung up could not come back. And a stall put off admission, whatever came in meanwhile. [overload.md](overload.md#why-a-gateway-collapsed)
- **Tests.** `TestAHeartbeatDoesNotWaitForTheBacklog`, `TestServicesShareABudgetOfFiles` and `TestAStallDoesNotExcuseASurge`. The run on separate machines has not been repeated.

## The same few workflows were refused again and again

Newcomers always went first, so a cluster that was only just too small kept some out for up to 47 s. A refusal now carries an appointment. Test: `TestAClusterThatIsJustTooSmallKeepsNobodyOutForLong`.
**A test changed with it.** `TestAWorkflowsHintDoubles` expects the same hints, but now first fills the book of appointments.

## A service that hung took every file from the others

- **Symptom.** Found by reading. A service's default `concurrency` is above the budget of most gateways, so one that accepted requests and answered none held every place, timeout after timeout.
  Requests to other services then waited behind it or failed, and so did admission's probe.
- **Fix.** A service that has answered nothing for an eighth of a request's time gets a quarter of the places. It keeps what it took before then, until that times out. Test: `TestAServiceThatHangsLeavesFilesToTheOthers`.
- **Also.** TLS closes a connection whose handshake is cancelled, and the budget then counted it for ever. Test: `TestACancelledHandshakeGivesItsFileBack`.

## A token at its bound used up everyone's permits

Found by reading. The door was asked before the token's `max_open`, so in an overload each Begin that the token was refused had already taken a permit. Test: `TestATokenAtItsBoundTakesNoPermitsFromOthers`.

## A test of a stuck disk sometimes hung

- **Symptom.** `TestFollowerWithAStuckDiskStillHearsItsLeader` hung in 10 of 2,160 runs, with 24 copies on two cores.
- **Cause.** The test was wrong. `CaughtUp` does not mean that a follower has acknowledged the latest writes, and its disk could stick with a backlog still to come. In all ten, the leader was replicating,
  not probing, and had 77 to 85 kB unacknowledged in a window of 64 KiB. The follower had heard and applied all that was sent.
- **The test changed.** It first makes a commit that needs the follower. Its limits and its expectation are the same. It passed 3,000 such runs, and fails 10 of 10 without the stand-in.

## Two more changed tests

Read by someone who did not change them. `TestFollowerWithAStuckDiskStillHearsItsLeader` (53f2ed1) only prepares its follower first, and asserts what it did. `FuzzFrames` (1f69fe3) no longer trusts the encoder that it tests. Both are as strict.

So were two probes of the audit. That of hanging up no longer excuses an error, and is stricter. That of a returning service keeps its formula, but is given a `concurrency` below its backlog:
it is as strict about what is still promised, and **no longer asks for what was withdrawn** (F13).

## A paced backlog cleared more slowly than it had built

The first pace for a drain was a fixed 2,500 a second. After ten minutes without email the checker found 18,756 mails late, by up to 6 s beyond its limit. The check stayed, and the pace now follows the rate at which the backlog grew. [outage.md](outage.md#third-round-a-pace)

## A queue that had once waited 30 s never shortened

- **Symptom.** After a minute at three times the cluster's capacity, 57 workflows were still waiting to overwrite one record 100 s later, with everything else idle. We first looked for a lost wake-up.
- **Cause.** A seal carries the positions of its reads. Once it has waited for longer than `record_memory`, they are behind the horizon, and its repair must fetch every record again, one after another. It did that
  in its turn, holding the claim. So a turn took seconds instead of milliseconds, and everyone behind it waited that long too.
- **Fix.** Such a seal is sent back with no claim, and keeps its ticket. The whole queue then fetches at once. Script: `queue_that_outwaits_the_record_memory`.
- **Seen on one machine**, with six overwrites a second of one record, and a model that held it for 29 s. Before the fix the queue then moved at one or two a second for 13 s. After it, 158 committed in the first second. The run on separate machines was not repeated.

## In a starved gateway, heartbeats were slower than Begins

- **Symptom.** The audit's F15: with 5 ms of CPU in every 205, a heartbeat took 3.15 s, and later Begins overtook it.
- **Cause.** Not the turnstile or the leader, but hand-overs between goroutines, each of which a trace showed taking up to three such slices. A heartbeat had more than a Begin:
  it waited for the next tick, for the ticker's goroutine, for one that sent the pulse and was woken by its reply, and for another that wrote the answer.
- **Fix.** After a late tick, up to 32 heartbeats are each sent on by the goroutine that read them. The goroutine that reads the leader's reply puts the answers in their streams, ahead of any later response.
  A gateway whose ticks are on time still sends 20 pulses a second. Test: `TestNoLaterRequestOvertakesAHeartbeatInAStarvedGateway`.

| `--plans surge`, while the gateways starve | 6 records before (2 of them traced) | 4 records after |
| --- | --- | --- |
| longest silence, in each record | 1.23 to 2.05 s | 0.83 to 1.03 s |
| slowest heartbeat | 1.52 to 3.15 s | 0.97 to 1.48 s |
| slowest admitted Begin | 1.66 to 2.68 s | 1.24 to 2.07 s |
| heartbeats answered over 0.1 s after a later Begin | 46 of 288 | 1 of 203 |

That order is likely, and not promised: a renewal needs the log, which a Begin may not, and its reply comes on another connection.

## A call that was asked again was refused

The audit's F14. A unary caller that hung up and repeated its waiting `Call` got `INVALID`. The same request now shares its first copy's response. Test: `TestACallThatIsRepeatedWhileItWaitsGetsTheSameAnswer`.

The audit's change that found these two (4eafca3) was read by someone who had not made it. **No existing check is laxer.**

| change | verdict |
| --- | --- |
| `cluster.py` reserves ports | Right. It only keeps a port from being picked twice, and touches no limit, fault or rule |
| New plans, rules and forgeries | They only add. No line of an earlier rule or probe changed |
| The new probe of hanging up, corrected after it failed | Right at the time, as nothing promised that a repeat waits, and it still wants a commit and one effect. But it excuses "in flight", so it is laxer than its first form and **would not notice F14 coming back**. A copy without that excuse now passes in both modes |

## A drain moved a worker just before its call's answer was logged

- **Symptom.** After heartbeats were made quicker, `TestADrainDoesNotMoveAWorkerInTheMiddleOfACallThatCannotBeResent` failed in 12 runs of 24. It showed as unclear cells in `make mutants`.
- **Cause.** It was older than that change, which only lined a heartbeat up with the service's answer. A draining gateway sent the worker away as soon as the service had answered. If the worker's resumed call
  reached the log before the report did, the effect was parked in doubt and the try aborted. Nothing was sent twice.
- **Fix.** The gateway waits until a later command of its own has been logged. The test is unchanged.

## The audit's flood no longer waits

The change for F16 (`surge.py`, `worker.py` and `faults.py` in 649012d) was read by someone who had not made it. **It left no check laxer.** This says nothing of that commit's two changed probes.

| change | verdict |
| --- | --- |
| `Flood` is split into `arrivals` and `attempt` | The same ids, pauses, calls and order, so `overload` is as it was |
| In `surge`, agents do not wait for their workflows | Stricter: as many agents and the same pauses, so at least as many Begins. Every workflow is still awaited at the end, and its exception still ends the process |
| Rules, limits, faults and forgeries | None changed. `faults.py` has only a new comment |

With the mitigation for F17, two steps of `TestThreadsFollowTheLoad` are 50 ms late and not 1 s, which now counts as a stall and has a test of its own. A second reader found that they take the same branches and expect the same.

Nothing bounds the flood's own backlog now, so on a busy machine it can fall behind and report a silence of its own. That can fail a run, but not pass one.

## A sweep of the simulator took all the memory

- **Symptom.** 130,000 seeds in one process were killed at 127 GB. We feared a loop in the state machine, but the same seeds all ended when run 500 at a time.
- **Cause.** About a tenth of the garbage outlives one collection, and the sweep leaves room for eight times what is live. So each collection left more room than the last.
- **Fix.** A memory limit in `sluice sim`. 20,000 seeds on 20 cores now peak at 6 GB.

## Turns on a busy account were taken twice

- **Symptom.** Seed 585077320448 took 134 s where it is allowed 122.
- **Cause.** A try came back from its yes into another's turn, an expiry made an id deadlock anew, and a retry looked before it queued.
- **Fix.** `txn/contest.go`. `approval_waits_for_its_turn`, `approval_expires_on_a_contested_account` and `contested_look_waits_for_its_turn`; [deadlocks.md](deadlocks.md#taking-turns). The simulator is unchanged.

## A starved gateway under a flood cost healthy workers their leases

- **Symptom.** The audit's F17: with 5 ms of CPU in every 205 and 600 Begins a second, heartbeats went unanswered for seconds.
- **Cause.** They waited in Go's run queue. Accepting, HTTP requests, refreshes and deliveries did not pass the turnstile, and a lap of 128 tasks was too long for such a process.
- **Fix.** After a stall all of those take turns, a few in each lap. `surge` then passed 12 records of 12. [overload.md](overload.md#the-second-everything-takes-turns)
- **Tests.** `TestInAStarvedProcessAHeartbeatWaitsForLittleOfAnyKind`, `TestAStarvedProcessServesKeptConnectionsFirstAndShutsOutNothingElse` and `TestARequestTakesOneTurnAndIsDroppedIfItsCallerGivesUp`.

## The longer the queue, the later the refusals

- **Symptom.** The audit's F18: nothing was refused on narrowed links, although a Begin waited for 5.75 s.
- **Cause.** Admission learnt of a queue only when a probe came back, and gave each at most 250 ms of weight. Four came back in 9 s. [overload.md](overload.md#a-queue-so-long-that-no-probe-told-of-it)
- **Fix.** After a slow probe, one that is still out counts too. Tests: `TestALossOfCapacityIsRefusedBeforeItsProbesReturn` and `TestAQueueThatGrowsFromTheFirstProbeIsNoStall`.
- **A fixture changed with it.** `TestATokenAtItsBoundTakesNoPermitsFromOthers` skips a day to fill the door's permits, which now looked like a probe that was out for a day. It first observes a quick probe. Its expectations are the same.

## Appointments never expired

Found by reading. While a limit lasted, an appointment let its workflow in however late it came and however full the gateway was, so a worker that had been away could use all of its own at once.
One now holds for 8 s. Test: `TestAMissedAppointmentExpires`.

## A try that yielded turned away the call that made it yield

- **Symptom.** With other dice, the plan of seed 988493584132 had not settled after 20 minutes. One workflow was refused at try after try, because of another that nobody answered.
- **Cause.** A waiting call was held to `max_backlog` each time it woke. The compensations that it had forced filled the backlog, and woke it.
- **Fix.** It is held to that once, when it arrives. Script: `approval_yields_into_a_backlog`. The seed itself is [still late](deadlocks.md#a-seed-that-is-still-late).

## After any pause, a client that closed its sending half got no answer

- **Symptom.** A gateway was paused for 150 ms, four times in 4 s. Meanwhile 31 requests for `/health` from a client that calls `shutdown` after sending were dropped. At d1292be none was.
- **Cause.** A starved gateway dropped a request whose caller seemed to have gone, after however short a wait. TCP shows a half-closed connection in the same way.
- **Fix.** Only a request that has waited for over 100 ms is dropped. Test: `TestOnlyALongWaitIsLate`. `surge` still passed, in two runs of two.
- **A test was weak.** With full laps in a starved process, `TestInAStarvedProcessAHeartbeatWaitsForLittleOfAnyKind` still passed 6 times in 20. It now makes ten floods, with the same limit, and fails 10 times in 10.

## A Begin that was overtaken displaced the later one

- **Symptom.** The audit's F20. An HTTP caller hung up on its Begin twice, and sent it again with a higher `hop` each time. The try was `OPEN`, but every call got `UNAVAILABLE`.
- **Cause.** The log took hops 1 and 2 in order, and their goroutines then raced to the gateway's desk. If hop 1 came second, the desk kept the one that the log had fenced.
- **Fix.** The desk keeps the higher hop. `TestABeginThatWasOvertakenDoesNotDisplaceTheLaterHop`.

## A deadlock's loser did not always wait for its turn

- **Symptom.** The audit's F19. Guarantee 5 says that it waits before its first reversible call, and it did so only if that was an entry on the account itself.
- **Fix.** Any first call waits. Script: `contested_call_waits_for_its_turn`. It keeps the promise, and saves no time: of 20,000 seeds it changed 2,791, whose mean went from 10.3 s to 10.2 and whose p99 from 31.5 to 32.5.

## A long repair never got its claim

- **Symptom.** In seed 227975267484 one workflow ran 234 times, and the log heard of only the first. The seed failed at d1292be too. **This is the starvation that guarantee 5 rules out.**
- **Cause.** The worker answered a read from its repair, so the gateway did not know that the value was in use, and a refresh replaced it. The gateway's own review then sent the run back, with no seal, and so with no claim.
  It takes a repair that outlasts a refresh, which is 15 s by default, on a record that keeps changing.
- **Fix.** From the first repair on, a refresh never changes a value (`Try.pinned`). The seed now takes 5 s, and is a regression seed.

## A backlog turned a repair away

- **Symptom.** The last fix gave the regression seed 961121968001 other dice, and it was late again. Sixteen of a workflow's tries had been refused for `max_backlog` in the middle of a repair, and each next one began with the least budget.
- **What did not help.** Sparing a try that has a yes, and then any repair, but in the log only: the gateway has a check of its own. Keeping every yes was ruled out, as changed effects must ask again.
- **Fix.** Neither check refuses a repair. Script: `repair_passes_a_backlog`. In 200 runs with other dice that seed went from 2 late to none (p90 71 s to 61, worst 165 to 110), and 408974677167 from 58 late to 33.
  Two other slow seeds did not move. The person must still be lucky to finish, so other dice could make it late again.

## A starved gateway let live tries be taken for idle

- **Symptom.** The audit's F21: 14 tries in four runs were aborted as idle, though they were making calls. No rule of the audit looked for that.
- **Cause.** Only the refresh told the log of calls that the gateway answers alone, and since the fix for F17 refreshes take turns.
- **Fix.** A call does so itself, if the log has heard nothing for a quarter of `idle`. `TestCallsKeepATryFromIdlingThoughItIsNeverRefreshed`. **A request that the gateway has not read yet still does not count**, and guarantee 5 now says so.

## A drain stranded a call whose try had ended

- **Symptom.** The audit's F22: during a drain nothing committed for 22 s under `claims = "begin"`, and the drain ran into its limit. Two reversible calls reached their service only after the gateway had gone.
- **Cause.** A draining gateway does not send a call that could not be repeated safely, and leaves its job for the try to take on its next gateway. These tries lost a deadlock first. So the jobs were nobody's, and their resource stayed busy.
- **Fix.** The gateway gives such a job back once its try has ended. `TestADrainGivesBackAnUnsentCallOnceItsTryHasEnded`.

## A break survived the tests

`waiting-is-silence` changes something only if a timer fires late, so the test that had caught it did so by luck. `TestALateTimerDoesNotTakeWaitingForSilence` needs none.

## A pause restarted the lifetime of a key

Found by seed 766169473082, one in 30,000. A request was answered "no effect" while a duplicate of it took effect, as can happen
behind a proxy that retries. The outbox then treated the effect as never sent, and counted its key's lifetime anew at each try.
The last try came after the service had forgotten the key, and the undo was made twice. The lifetime now runs from the first grant.

## Failed effects ignored the drain rate

Found by the audit (F24). An effect that keeps failing gives up its slot, and the next one starts. So an outage moves a backlog from the paced queue to the
postponed effects, which were not paced, and which all fall due within seconds of its end. Both now keep to the pace. A failed try gets its share back,
or effects that always fail would slow the others. The script is `failed_backlog_drains_at_its_pace`.

## With claims at Begin, a flood was not refused

Found by the audit (F25). Admission leaves out the tries that wait their turn on a record, since other work can pass them. It also left out those
that waited for a claim on everything, which nobody can pass: up to all 300 of the flood's. Those count again. `TestAGatewayIsToldHowManyOfItsTriesWaitTheirTurn`.

## A review of the tests that had changed

Five had become laxer since commit 70e1150, and three rules had lost their test. All are mended. No time limit was raised, and no seed was dropped.

| laxer | now |
| --- | --- |
| The simulator believed any `REFUSED_AT_COMMIT`, so a runtime that called a stale intent refused passed `TestSeedsWithADatabase`. It also let a try that outlived its lease commit any request | A decider must have refused that workflow (mutant `stale-intent-is-refused`). The request must be older than the expiry |
| The node fuzzer's commits had fallen from 52 to 22, and its valid placeholders from 1 to 0, as the API now refuses wrong counts, indexes and prefixes | 54 and 5 |
| The scripts' `balance` dropped a refused debit if the run had any entry | It does so only if the run's own entries cover the debit |
| The intruder in `TestNobodyTouchesAnothersWorkflow` committed with a wrong count of calls, which fails whoever sends it | It has the right count |
| The audit's `bump` no longer commuted, and `shortcuts` did not start | Both are as before. A refused configuration must also give the right reason |
| `Hello` had 4 KiB, but a stranger could send 1 MiB of headers | 16 KiB, over HTTP and gRPC: `TestAStrangerCannotMakeAGatewayHoldLargeHeaders` |
| The courier's tests took `StatusOnly` on trust, and nothing tested that a driver sets it | `TestARefusalThatRestsOnAStatusAloneSaysSo` |
| With `terms_test.go` gone, nothing restored a log with a pending intent | `TestARestoreSendsNoPendingIntentAgainAndStartsANewLane`. This promise is weaker than before: the try is aborted and nothing is parked, though its rows may be there |

The others are as strict as their promises. These verdicts come from reading, unless a break is named.

- **The same check.** The conformance tests' mark, which must still strike. `TestAPeerThatNeverReadsIsHungUpOn`, the Host in `presence_test.go`, `load_test.go`,
  the couriers' harmless attempts, the audit's stream client, and the checker on the old workloads. The three re-anchored mutants are still caught, and `forgotten_row_hides_its_page` still fails without its rule.
- **Stricter.** `outcome_expiry`, the audit's first shortcut probe, and the simulator's declines, ledger habits and `sole_writer`. Its declines check the database and the rest
  each at a moment of its own. Its new habits give old seeds other workloads, so those may no longer retrace the bugs that they found.
- **The promise changed.** `two_lost_disks.txt` waits for `sluice recover`. A configuration sends a seal that waits for approval back (`configuration_changes_behind_a_gateway`).
  The audit's three configuration probes use `Configure`. The simulator holds a refusal against the database's history, since that commits first. A refusal that keeps changing the effects ends after four yeses.
- **The mechanism is gone.** `AskAside`, and atomic lanes with their script and the simulator's check. `wholeOrParked` became `refusedWorkflow`, `foreignWrite` `otherWriter`, `foreignRace` `uncommittedWriter`,
  `lateJobs` `lateCourier` and `firstVerdict`, `normalised` and `deleted` `readsAsStored`, and the test of two histories `otherHistory`. `statementIsForeign` tested versions, which rows no longer have.

## A refusal rested on a value as it was written

Seed 659913933889, one in 12,000: a put of 3, which that database rounds to 2, then a granted reservation of 3, and then a refused check for 1. A commit or a decline
was repaired, but a caller that used `Abort` was not corrected. The database now rehearses the run's writes before such a refusal (`gateway/run/rehearse.go`).
Having `Vet` return the converted value would have missed triggers and defaults, and the writes that an SDK answers without asking. `TestARefusalDoesNotRestOnAValueAsWritten`.

An HTTP store that decides had the same fault, in declines too. Its contract needed no new request: steps that end with two contradictory checks are always stale, and the verdict
says what they found (`httpdriver/rehearse.go`). One check with a `min` above its `max` would be shorter, but a store that took a `max` of 0 for none would apply the writes.

## A decline could join answers from before and after another program's change

Opaque reads and unexplained refusals were not repeated for a decline. They now are, if the run has another answer that other programs can change (`gateway/recheck.go`).
`Abort` and MCP's `abort` still validate nothing, and now say so. The tests are in `gateway/recheck_test.go`.

The first version starved a declining workflow (seed 932889224525). Other workflows' commits spoiled each pass, and the gateway fetched the reads anew without
ever sealing, so the attempt never got a claim. Every pass but the first now starts with a seal that only asks for claims, and a pass counts towards the limit only if they lasted.

## A parked undo was sent again after an operator had made it by hand

Any answer that showed more room resent it. An operator's top-up and entry look like any other program's, and may even cancel out, so no rule on balances can tell.
The resend is gone, and a parked undo waits for `sluice resolve`. `TestAnUndoThatAnOperatorMakesByHandIsNotSentAgain`.

## A false `min` or `max` went unnoticed

Entries kept committing on other workflows' pending ones. An undo that is refused within the declared bounds now lists its account, whose opposite entries then take turns (`txn/bounds.go`).
A commit from before that refusal still stands. `TestBoundsAreNotBelievedOnceTheLedgerHasContradictedThem`.

## A repair that changed gateway did not wait for its undos

- **Symptom.** In 11 of the first 200 seeds of the [fault tests](fault-tests.md), the carrier had two holds for one booking at once. One was cancelled later, so the final state was right.
- **Cause.** A repair undoes the calls that it replaces, and its gateway waits for those undos. If that gateway died meanwhile, the next one saw no such calls, and went straight on.
  So a customer could be charged the new price before the old one was refunded. The simulator counts only what stands in the end, so it had passed this.
- **Fix.** The reply to a resumed Begin says that undos are under way, and the gateway waits for them. `TestAResumedRepairDoesNotOvertakeTheUndosOfItsLostGateway`.

## One hot record filled its service's backlog

- **Symptom.** Seed 1346429520927 had not settled two minutes after its storm. Its answers were right, and it still owed 484 writes to one record.
- **Cause.** The store may refuse writes, so those to one record go one at a time, at 9 a second there. Commits came at 100 a second until the whole of `max_backlog` was that record's.
  One opaque read of the record waited 53 s. Homes played no part.
- **Fix.** Such a record may be owed 100 writes, and then refuses new ones. With only that change the seed settles after 41 s. `TestARecordWhoseWritesGoOneAtATimeDoesNotFillItsServicesBacklog`.
- **Not done.** Sending those writes together, and splitting the request after a refusal, would remove the cause. But after a timeout and a refusal, sound writes would be parked in doubt with the bad one.

## A gateway that was lost just after a charge cost a repair

- **Symptom.** The scenario `a-paused-local-gateway` failed once, for Python. At f1f1868, with eight copies on two cores, it failed 8 times in 74, always because the function was entered again.
- **Cause.** A worker is told a reversible call's answer up to 5 ms before that answer is sent to the log. The gateway was paused in between. The next gateway found a pending call
  with no answer, and left it to a repair. The charge was made once all the same. Central gateways and the other SDKs did likewise.
- **Fix.** The review logs such a call again, which fetches its answer under the same key. `TestAnAnswerThatALostGatewayHadNotLoggedCostsNoRepair`. The scenario then passed 200 times of 200 under the same load.
- **A wrong turn.** 52f4a70 had let the scenario accept the repair. It is as strict as before again.

## A submitted workflow that hung outlived its gateway for good

- **Symptom.** Seed 2000000000097 never settled: a submitted workflow stayed granted to a live worker, in which its function hung.
- **Cause.** Its attempt had only read, so only its gateway knew its deadline, and that gateway was killed.
- **Fix.** The Begin of every submitted workflow was logged, at a command for each. Since grants have a time of their own (below), only a Begin with its own timeout is. `sim.TestASubmittedWorkflowThatHangsOutlivesItsGateway`.

## A submitted workflow's worker was told that its commit had aborted

- **Symptom.** With an added home, the real servers' seed 1000000000001 told ten workers that their attempts had aborted, though they had committed. Their callers got the right results.
- **Cause.** A seal was sent again after the orderer had forgotten its commit. Its grant had ended with that commit, and grants were checked before the lookup that would have found the commit in the home.
- **Fix.** The lookup comes first. `home_knows_that_a_grant_committed`.

## A function that hung in a live worker kept its submission for ever

- **Symptom.** Six of 1,500 fresh seeds did not settle, among them 2000000100188 and 2000000100210.
- **Cause.** A grant ended with its attempt's deadline. But an attempt that has lost a deadlock has no deadline any more, and the log does not know that of an attempt which has only read and whose gateway has died.
- **Fix.** A grant that has no open attempt has a time of its own. `submission_whose_function_hangs`.

## Submitted workflows that backed off for 30 s lost their turn

- **Symptom.** Seed 2971314039230 did not settle. Workflows that needed approval, and one account, kept losing deadlocks to newer ones.
- **Cause.** A submission's pause between attempts grew to 30 s. By then it had lost its place on the waiting list and its seniority, which P5 and P10 rest on.
- **Fix.** The pause grows to 2 s. The seed then settles after 88 s. `submission_is_retried_soon`.

## A repair dropped a submission that was made inside a step

- **Symptom.** Found by reading. A step whose body submitted a workflow was remembered, so the repair skipped the body, and committed without the submission.
- **Fix.** Such a step is not remembered, like one that makes a call. The scenario `aStepThatSubmitsIsNotRemembered`.

## A workflow that had read over 16 MiB failed for good when its gateway was lost

- **Symptom.** Stopped for up to 1.2 s at a time, `TestARepairOfMoreThanAMessageHoldsStillCommits` failed with `TOO_LARGE`, which is not retried.
- **Cause.** The worker took the silence for a lost gateway. Its next Begin carried a receipt for every read, with the value in it, and did not fit in a message. All three SDKs did so.
- **Fix.** An attempt keeps at most 8 MiB of receipts, and the next gateway repeats the other reads. The scenario `resume-after-large-reads`.

## A later balance got an earlier epoch

- **Symptom.** In seed 2314213765597 one workflow read a balance of 145 and waited for its deciding call. Another program paid in 18, and a second workflow read 163 and committed first.
  A serial order existed, but it was not the order of the epochs, which is the one that we promise.
- **Cause.** An intent's lock on what it has read keeps Sluice's writers out and lets readers pass. That is enough only where nobody else writes.
- **Fix.** From protocol level 2, a seal waits for an intent that has read another balance. `intent_read_an_earlier_balance`.

## The simulator blamed the wrong attempt for an expired approval

- **Symptom.** Seed 2520000787888 said that a request for approval had expired after 17 ms, where the limit was 1 s.
- **Cause.** The checker was wrong. The request was that of the submitted workflow's last attempt, and had waited 1.03 s. An attempt that had lost its lease long before then heard the workflow's final outcome, and was timed in its place.
- **Fix.** A final outcome is checked against the last attempt that sealed, with the same limit.

## The PostgreSQL driver's tests timed the machine

- **Symptom.** With six times more busy threads than cores, two tests got `BUSY` where they expected `ACCEPTED` or `STALE`.
- **Cause.** The starved server's statements really were slow, and the driver rightly rationed them. The tests took it for granted that they would be quick.
- **Fix.** Those two tests turn the rationing off, and `TestQuickKindsAreNotRationed` checks it with given times. We first turned it off in every test that has no `pg_sleep`. A second reader showed that this was weaker: a mutant that five tests had caught was then caught by two.

## A workflow was refused for good because others kept changing a record and changing it back

- **Symptom.** In seed 2756854168158 a workflow that added to a record and then read it ended with `REFUSED_AT_COMMIT`, though no decider had refused it. The message blamed a default of `now()`.
- **Cause.** The gateway counted the stale verdicts of runs that had started from the same values, and took the fourth as proof that the writes leave another value each time. But other workflows had changed the record before each verdict, and it kept coming back to the same value (the ABA problem).
- **Fix.** A verdict counts only if it found a new value, and its reply shows the records to be as the run had seen them, or the value follows a put to a store. Without that evidence the attempt ends with `OVERLOADED` after 16 stale verdicts, and may be retried. `TestOnlyWritesThatAreSeenToVaryAreRefused`.
- **Not chosen.** Two rehearsals that disagree prove nothing either, since another workflow can commit between them.
- **Left.** A trigger that copies from a row which the workflow never names, and which has changed before each of four verdicts, still looks like `now()`.

## A submitted workflow that its database refused after a yes asked for ever

- **Symptom.** Nine of 100,000 fresh seeds at beb5fd9 did not settle. None was merely slow. Eight had this cause: 2034295252953, 2560778886326, 2581998093064, 2864923565906,
  2902900983152, 2902900986117, 3700132964995 and 3700132965992. In two of them another request also went unanswered, because the simulator's person leaves some until all other work has finished.
- **Cause.** Only a worker failed a submission on `REFUSED_AT_COMMIT`. A seal that waits for approval has no worker, and reaches its decider only after the yes.
  The log took that abort for a passing one, and started another attempt. So the person was asked again, and reversible calls were made and undone again, without end.
- **Fix.** The log fails the submission with the decider's words. `submission_is_refused_with_no_worker`. All eight then settle within 10 s.
  The simulator now accepts such a failure, but only of a workflow that a decider has refused.

## An adopted run was refused in other words than the run that was approved

- **Symptom.** The ninth seed, 2919766992908. Each attempt of one submitted workflow ended because its effects had changed after each of four approvals.
  An SDK would have failed it for good. The simulator's worker tries again.
- **Cause.** A credit was over its account's ceiling, and later calls depended on what the refusal said. A repair has the balance, so its gateway refuses such a credit itself.
  The run that adopted the attempt after the yes had no balance, so the ledger refused it, with another value. That run asked again, and its yes led to a repair, which asked again.
- **Fix.** An adopted attempt reads the balance before a new entry. `TestAnAdoptedRunIsRefusedAsTheRepairBeforeItWas`. The seed then settles after 15 s.
  The two refusals still differ, so such a workflow may be asked once more than it need be.
- **A wrong guess.** The function was one of those that the simulator varies in their first runs, and adoption starts that count again. With the variation off, the cycle remained.

## A gateway that could not reach a service took all of its slots

- **Symptom.** One of two gateways lost its way to the services, and deliveries fell to 30 a second while the other was nearly idle ([scale-out.md](scale-out.md#left-open)).
  In a test, such a gateway committed 300 effects. None had arrived after a minute. One that the healthy gateway committed next took about 50 s with 64 slots, and had not arrived after a minute with 4. Nothing was lost or sent twice.
- **Cause.** A job went to the gateway that had committed it for as long as that gateway had a lease, even after it had handed the job back. Behind its open breaker the jobs waited in their slots, as they should in an outage, and so came to hold them all.
- **Fix.** From protocol level 2, a job that is handed back goes to the next relay, and the service's other jobs go round the relay that failed. That relay gets one new job at a time until it delivers one.
  Only the choice of a relay has changed. No job is taken from a relay that may be sending it. `jobs_go_round_a_failing_relay`, and `node.TestAGatewayThatCannotReachAServiceHoldsUpNoEffect` with refused connections and with silence.
- **Rejected without a trial.** A relay could hand back every job while its breaker is open, or stop taking jobs. But it cannot tell its own trouble from an outage, in which the whole backlog would then circle through the log, or no relay would be left.

## A worker whose token was removed hung for ever, in silence

- **Symptom.** An audit removed a worker's token. Its open workflow and a new one were still blocked after 90 s, and it had printed nothing.
- **Cause.** All three SDKs took a 401 as final only before their first lease. Afterwards it was one more reason to try the next gateway, logged where nobody listens by default.
- **Fix.** The first refusal is logged, by default to standard error. Once every gateway has refused, with none serving in between, each workflow ends as if its caller had given up, with the token as the cause.
  So one whose commit may have been sent has an unknown outcome. A refusal from only some gateways fails nothing, and no longer fails a new client either.
  `TestWorkflowsFailWhileEveryGatewayRefusesTheToken`, and its namesakes in Python and TypeScript.
- **Rejected.** Closing the client is less code, but a mistake of a second in the tokens file would then need every worker restarted. Submitted workflows are left to the lease, or they could fail for good for their worker's token.
- **What remains.** While some gateways refuse and the others are down, the worker logs the refusal and waits, as in any outage. So do requests outside a workflow, such as a submission, until their own time limit.

## A workflow heard a refusal that the log had not taken

- **Symptom.** In seed 2376146965500 a run was told that its reversible call was refused, though no committed state refuses it. It could not have committed so, since a seal is checked against the log's result.
- **Cause.** While the request was on its way, a second grant parked the call in doubt, and an operator voided its key and retried it. The gateway passed on the service's answer to the voided request.
- **Fix.** If a call's copies cannot be told apart safely, its refusal is passed on only once the log has taken it. That costs such a refusal one round of the log.

## A gateway refused a rewound group without saying why

- **Symptom.** On a busy machine, `TestAGatewayRefusesAHomeWhoseDisksHaveAllGoneBack` failed one run in ten. The gateway did refuse the home, but neither logged nor showed the reason.
- **Cause.** It looked for a leader whose own term had fallen. Replica 1 had missed term 4, so it led in term 3 after the rewind with no fall of its own.
- **Fix.** A leader of an earlier term is also reported when most replicas have fallen back in term. The test is unchanged.

## Known, and not fixed

None of these is known to lose data or to commit a wrong answer. [audits.md](audits.md) lists what its passes have left open.

- **For a moment after a worker has declared a tool, another gateway can answer `UNKNOWN_TOOL` for it,** which is not retryable. A test of late answers met this in its set-up, and now waits until its gateway lists the tool.
- **`postgres.toml` has a long tail.** At 9946a6c and c7befe2 `ship-split` has a p99 of 20 to 31 s, and on a crowded host so do other shapes. The cause is not known. [closing-runs.md](closing-runs.md#postgresql-again)
- **A scenario that pauses its runner fails if the shell that started the tests ends just then.** The process group is then orphaned, and the paused runner is ended. `lease-loss` failed so twice.
  It passed 48 runs of 48 otherwise, and failed in the same way when we ended the shell on purpose. Run the tests in the foreground, or under `setsid`.
- **Seeds 123375265706 and 24791 settled too late.**
  They wait for approvals again and again. Each was seen on one commit only.
- **A dead HTTP client can still cost an `idle` for each queued try** if its gateway dies with it, or a proxy hides its death. A paused one costs a fraction of a second for each. [leases.md](leases.md#what-is-not-covered)
- **A few seeds of the simulator in 100,000 settle too late**, and so fail. The limit of 120 s has been left alone. All that we know have people approving work under very small limits.
  - 988493584132, 585077320448, 408974677167 and 799069182503 have two dozen workflows that make reversible calls on a few keys, and need a yes within 1 s from a person who takes up to 3.
    Each request that expires still costs a run and its undoing, in series, so these plans are late with some dice. [deadlocks.md](deadlocks.md#a-yes-no-longer-costs-a-second-run)
  - 935626156939 and 659913942423 met unfair refusals at `max_approvals`. Bounds now have [waiting lists](deadlocks.md#waiting-lists-at-the-bounds).
  - 2791911519112 has workflows that need a yes and keep meeting deadlocks over one account. It was still committing at the limit.
  - 2520000787589 does not settle if approvals that expire in 1 s, and submissions, are forced into its plan. We have not looked into that.
  - Of an earlier design, 100,000 fresh seeds passed at d0ee7ba, and 40,000 at 7c6126d. Before them, five failed in over 400,000.
  - One more failed in a sweep of 30,000 at 58bf555, whose output we lost. We know neither the seed nor how it failed.
- **A starved gateway can still have a live caller's try aborted as idle**, if it leaves a request unread for that long. The error says that it is not retryable, though a new try may well succeed. Guarantee 5 allows it (the audit's F21).
- **The audit's `surge` and `hangups` lose leases on a host with five times more busy threads than cores.** The harness's own timing fails there too. [overload.md](overload.md#the-audits-own-client)
- **Admission can refuse after two stalls in a row**, though the load is well within its capacity. [overload.md](overload.md#limits)
- **A workflow whose effects keep changing keeps asking for approval**, as guarantee 7 says. [approval.md](approval.md#asked-again-and-again)
- **A restarted replica applies the log little faster than a busy leader does.** It votes within seconds, but near the cluster's limit it may be long before it could lead. At 8,000 workflows a second that took 15 s. [scaling.md](scaling.md#why-and-what-changed)
- **A drain slows down while commands queue.** In a lasting overload the backlog takes up to eight times as long to clear. [outage.md](outage.md#a-drain-that-gives-way)
- **Two troubles were seen at the cluster's limit on separate machines:** a full orderer starves the homes' feeds, and an overloaded one commits less than its capacity. [scale-out.md](scale-out.md#left-open)
- **A gateway that cannot reach a service keeps its clients.** Committed effects go round it, but its workflows' reads and reversible calls fail, and those calls count against `concurrency` meanwhile. [operations.md](../docs/runbooks.md#a-gateway-that-cannot-reach-a-service)
- **At twice the capacity, admission misses its aims.** It commits 82 to 92% of what the earlier controller did, and work that was let in has a p99 of 1.5 to 7.2 s. [overload.md](overload.md#the-figures-of-the-third-round)

## A worker's answer from a lost history stopped a restored replica

- **Symptom.** After a restore, an operator's word on a parked effect made every replica of its home panic. Seed 7000271829066.
- **Cause.** A worker had reported the next effect of that run, which the lost history had made. It left the outbox while the first still listed it as a follower.
- **Fix.** No report counts for an effect that must still follow another. `txn.TestAReportFromALostHistoryDoesNotEndAnEffectBeforeItsTurn`.

## A purchase left after its hold had expired

- **Symptom.** Seed 7307646652476, in which the orderer's clock is put back and a home's is not.
- **Cause.** A relay compared a home's dates with the orderer's time of day.
- **Fix.** A job [carries the time of its own log](bugs/hold-aged-by-another-logs-time.md).

## A gateway panicked at a gap in a run

- **Symptom.** Seed 50178961948917: a nil call, while a balance was loaded after a move.
- **Fix.** That load [looks only before the gap](bugs/gap-in-a-run-crashes-a-gateway.md).

## A simulated carrier refused a purchase where nothing may fail

- **Symptom.** Seed 50178961949608: an option expired in a backlog "though nothing has failed".
- **Cause.** The simulator's. Its plan mixed a crowd of purchases with stages that hear of refusals. A refused purchase was parked, and its retry went to the end of the backlog.
- **Fix.** That plan refuses no purchase. The check is as it was.
