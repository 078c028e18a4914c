# Attended approvals: keep things still for a person who has just answered

## The problem

Every request was treated as a wait of hours, even one that was put to a person who had answered a second ago. So the second yes was spoiled just as the first was, and the attempt ended after four.
That happened to a mail that quotes a busy record ([approved-on-a-busy-record](bugs/approved-on-a-busy-record.md)), and to one that quotes a booking which follows a refusal
([asked-again-after-a-refusal](bugs/asked-again-after-a-refusal.md)). Fresh seeds of the simulator met the first now and then.

When a record changes during a wait, one of three things must give: a rival waits, or the effect is stale, or it is not the approved one.

## The options

| option | result |
| --- | --- |
| Block nobody, as in 0.2.0 | Such a workflow never commits |
| Keep the claims for the whole of a repeated wait | Tried before, and taken out: one absent person closes a hot record for hours |
| Repeat a refusal with the later call in place | Tried in three forms, and [committed on refusals that no longer held](bugs/repeat-in-place-hides-changes.md) |
| Attend a repeated request for `idle` | The prototype. It passed the simulator's suite. But six such workflows, one after another, close a record for three minutes |
| The same, and rest the record for nine times as long as each request was attended | A person who takes 3 s would wait 27 s for the next request, though nobody was held up |
| **The same, but count only the time for which others really waited** | Chosen. It withdraws "blocks nobody" for repeated requests |

In `TestRepeatedRequestsBlockARecordForATenthOfTheTimeAndLoseNothingByWaiting`, six workflows quote a record that is sold from every second, and a person takes 20 s over each.
All commit at their second yes. At no moment have sales waited for more than a tenth of the time so far, plus one turn. The time is sampled at the log's sweep, every 100 ms.

A request that waits for its turn is an open request that is not listed. So it yields, leaves its worker and survives its gateway by the rules that existed. Its turn comes as a yes does, but with no yes.
It is usually stale by then, so the turn is kept for it while it is repaired. The three phases are in `txn/approvals/turns.go`.

## Early turns

The rest went on after the load had gone, and [five trials of the outside check did not drain](bugs/request-waits-on-an-idle-record.md). Two things were wrong.
A turn rested all its resources, though others had waited on one. So a wait on a private order also rested a shared account, and with it every other request. Now only the awaited resources rest.
And a rest bound a request even when there was nobody to protect.

| option | verdict |
| --- | --- |
| End the rest when the record is quiet | A rival that came every 11 s would be blocked for three quarters of the time |
| Show the request as an ordinary one, which keeps nothing | Queued requests spoil each other's yeses, and one that quotes a booking after a refusal never commits |
| Attend it early, and end that at the next sweep if somebody waits, with the usual charge | Built first. With a sweep and a sale 1 and 13 s apart, each lost turn added 10 s of rest, and three workflows had not ended after 721 s |
| **Attend it early, and send it back in the very step in which somebody waits** | Chosen. Nobody waits, so nothing is charged |

A person may be reading a request when it is sent back. Their yes is still taken, and holds if the effects stay the same. It does not count towards the four that end an attempt.
A record must have been unwanted for a third of `idle`, so that requests on a busy record do not flicker. Commits of other turns do not count, so a queue drains with no pauses.

The script `approval_is_attended_after_a_spoiled_yes` has one more sale, which keeps its record wanted, so that it still pins the rest of 18 s.

In the bug's test the request is now shown after at most 10 s, in place of 260. The simulator's limit for settling was made a flat two minutes again.
Seed 4200000000514, for which it had been loosened, settles within it, and so did 495 fresh seeds that were chosen for a person who ignores some requests.

That was too hopeful. Seed 2971000000277, at 0d1ed71a, was late. Its workflow makes other calls in each run, so four yeses were spoiled, and a rival used its accounts without end.
The accounts rested for 40 and 25 s, and any shorter rest would have broken the tenth. So a run with such rivals is again excused the time that the tenth demands. A run without them has the flat limit, which the wait on an idle record would fail.

## What the prototype lacked

- A submitted workflow that needs a worker after its yes dropped its claims while it waited for one, and so spoiled that yes. It now keeps them until the turn ends.
- Claims that were kept for a person counted as a repair's time, from which the length of a record's queue follows.
- A refusal could be kept over one attended wait after another. It is now kept over one.

A question is attended if its turn is free, and is otherwise an ordinary wait. To hide it would take another state of a submission.

## Late yeses

A yes that comes after its request has expired is kept with the id. A request's digest has the attempt's number in it, and placeholders differ between attempts, so each request now has a second digest without either.
The yes is used once, so that a workflow which aborts after it cannot go on using it.

That only narrows [approvals-in-series](bugs/approvals-in-series.md). The simulator puts the attempt's number in every reversible call, so no late yes fits that plan, and its test is still expected to fail.
`TestALateYesCountsOnceForTheSameEffectsOfItsID` covers the rule, and so do the seeds that write only embedded records.

## Evidence

With these rules and those for declines, failed reads and traces, 3,900 fresh seeds settled. Each of their 15 mutants fails a test of the gateway.
The design expected its rules to delete more than they add. These added about 800 lines outside the files for level 3, mostly for turns, late yeses, the storage of traces and the commit's balances.

## Tests that changed

These pinned "blocks nobody" or "no refusal is kept" for a repeated wait. Each now lets `idle` pass in that wait, and expects what it did:
the scripts `approval_is_outrun_by_a_busy_record` and `approval_is_validated_afterwards`, `TestASubmissionWhoseEffectsChangeAfterEveryYesIsParked`, `TestNoRefusalIsKeptOverAPause`,
`TestARefusalFromBeforeAnotherWorkflowsCommitDoesNotComeBack`, `TestARefusedCallThatIsMadeAgainSeesAnotherWorkflowsCommit` and `TestAnEffectThatQuotesTheBookingAfterARefusalEndsWithAnErrorWhoseAdviceWorks`.

- One case of `TestAPausedWorkflowGetsTheRoomsThatWereAddedBeneathItsBooking` now shows the withdrawal: rooms that are added during an attended question are missed.
- `TestAWorkflowThatQuotesTheBookingAfterARefusalIsParkedAndToldWhatToChange` needs a slow person now, and so a fake clock. It is the second case of `TestAQuestionThatQuotesTheBookingAfterARefusalCommitsOnlyIfItIsAnsweredPromptly`.
- The simulator allowed no claim during a request. It now allows one only after a yes, and for less than `idle`. It does not take a late yes for one that was lost,
  and lets a commit rest on a yes to the same effects of another attempt, unless the log has said that the yes came in time.
- A run of the simulator must settle within two minutes of its storm. Seed 4200000000514 did not, one in 1,800: its person ignored an attended request, which kept a rival waiting for 30 s, so the next request rightly waited for 270 s.
  No system that keeps the tenth can meet that limit. So time for which a request is hidden no longer counts, up to ten times the time for which requests were attended. A run with no hidden request has the limit that it had.
  To show the request early on a quiet record was considered, but a rival could then spoil its yes.
- The scenarios approve with `--json`, which does not wait, since they play the repair themselves afterwards.

## The second reading

- **The limit for settling was wrong, and not the system,** since a request that is not shown until its record has rested must wait for those 270 s. But its replacement was too kind.
  It excused ten times the attended time even if nobody had waited, and so would have passed a record that rests for nothing. It now excuses the attended time, and nine times the time for which others waited.
- The simulator's check of claims still fails a first request that keeps one, unless its id may have a late yes. Its check of lapses is as it was for a yes in time.
  Its check of consent does not see a late yes that is used twice, or kept too long. Only `TestALateYesCountsOnceForTheSameEffectsOfItsID` does.
- The seven tests that let `idle` pass expect what they did. `attended_test.go` and the script `approval_is_attended_after_a_spoiled_yes` have the prompt answers.
- The outside check's trial `upgrade` gives its change of configuration 30 s, and judges the answer. Nothing promises a time for that. It took 0.8 s under load, and the trial now logs it.

## The attempt to break it

24 workflows over HTTP, half of them with two branches, each quoted one or two of three busy records. Gateways and leaders were killed 11 times and paused 5 times meanwhile.
All committed within 152 s. Each sent one mail, which had been approved, and which quoted the values at its epoch. A request that was put under 0.2.0 was spoiled after `upgrade finish`, and committed at its second yes.

100 late yeses raced a retry, and 63 of them a no too, while the leader was killed three times. No retry with other effects committed, and none whose yes was refused.
But a no got the same error whether it had taken the yes back or had come too late. It now says when it has taken one back.

### A turn that waited for its own rivals' slots

Seeds 6372480001346, 6572910101107, 6775148995620 and 6775148995684 did not settle, and this time the system was wrong. An attended submission had its yes, and needed a worker. Rivals that waited for its claims had every slot.
So nothing moved for 30 s, and the record then rested for 270 s. Such a turn now ends at the next sweep, and its yes may be spoiled, as in 0.2.0.
A grant beyond the slots would break a bound that the user has set. To abort a rival would undo its calls, though a slot might have come free.

**The second reader.** The limit for settling is stricter than at ef865e40, since a run without rivals has no excuse. With rivals it is still weaker than 0.2.0's flat two minutes, by at most the time for which a request waited for its turn.
The script is as strict: nobody asks after 17 s, and the sale at that moment keeps an early turn from passing for the end of the rest.
