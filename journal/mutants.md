# Can the tests fail?

A test that passes proves little until it has been seen to fail. `make mutants` breaks the system in 29 ways, one
at a time, and runs each suite against each break. It fails if a break survives, and takes about four minutes on six cores.

A break is a search-and-replace in `internal/lab/mutants/list.go`, applied with the go command's `-overlay`. So no
file changes, and the shipped binary has no switch that could turn one on. `make test` checks that each still applies.

## What catches what

A cell names the first script, test or seed that failed; where several do, that varies from run to run.
`-` means that the suite passed, and an empty cell that it was not run. `?` is a failure that does not count: here Raft
itself panicked. The simulator gets seeds 1 to 200. *bench* is a real `sluice bench` of the broken binary, 217
workflows in 5 s, with what the checker found. The control has no break, and must pass everything.

| break | scripts | replica | courier | node | simulator | bench |
| --- | --- | --- | --- | --- | --- | --- |
| control | - | - | - | - | - | - |
| no-fsync |  | `TestPowerLoss` |  | - | - |  |
| no-checksum |  | `TestDamageIsSetAsideAndRebuilt` |  | - | - |  |
| acknowledge-before-a-majority |  | ? |  | - | seed 1 |  |
| acknowledge-before-the-disk |  | `restart_beside_a_dead_replica` |  | - | seed 1 |  |
| vote-after-a-rollback |  | `TestRandomFaults` |  | - | - |  |
| losing-branch-stays-open | `branches` |  |  | `TestOnlyOneBranchLeavesAnything` | seed 1 |  |
| new-key-on-resend |  |  | `TestACallTakesEffectAsReportedWhereverItsCourierStops` | - | seed 10 | 18 violations |
| resend-without-a-lookup |  |  | `TestACallTakesEffectAsReportedWhereverItsCourierStops` | - | seed 24 |  |
| no-fencing-of-couriers | `zombie_courier` |  |  | - | - |  |
| compensate-without-resolving | `parked_posting` |  |  | `TestACallToADeadServiceEndsAtTheDeadlineAndIsStillUndone` | seed 3 |  |
| no-compensation | `branches` |  |  | `TestAnAbortUndoesTheNewestFirstAndLeavesNothingElse` | seed 1 | 34 violations |
| compensate-oldest-first | `undo_waits_for_its_posting` |  |  | `TestAnAbortUndoesTheNewestFirstAndLeavesNothingElse` | seed 29 |  |
| ordering-keys-ignored | `ordering_keys_and_chains` |  |  | `TestAnUnansweredCallToAServiceWithoutKeysIsParked` | seed 30 | 5 violations |
| own-effects-unordered | `ordering_keys_and_chains` |  |  | `TestEveryTierCommitsOnceAndSeesItsOwnWrites` | seed 5 |  |
| no-validation | `bounded_adds_commute` |  |  | `TestNoUpdateIsLostOnAHotRecord` | seed 2 | 45 violations |
| no-validation-of-looks | `duplicate_look_is_still_waiting_at_the_seal` |  |  | `TestARefusedReadIsRepairedLikeAnyOther` | seed 2 |  |
| no-review |  |  |  | `TestAReadIsCheckedAgainstTheValueThatALaterRefusalBrings` | seed 2 | 44 violations |
| slow-read-believed | `slow_read_past_a_forgotten_write` |  |  | `TestALongWorkflowOutlivesTheRecordMemory` | seed 2 |  |
| delivery-is-no-change | `early_read_past_a_late_delivery` |  |  | - | seed 131 |  |
| hidden-page-keeps-the-horizon | `forgotten_row_hides_its_page` |  |  | - | - |  |
| refusal-from-a-stale-value |  |  |  | `TestARefusalNeverRestsOnAValueThatTheGatewayKept` | seed 143 |  |
| gate-skipped | `branches` |  |  | `TestAnOperatorSeesWhoHoldsTheFrontier` | seed 2 | 34 violations |
| yes-covers-other-effects | `approval_is_validated_afterwards` |  |  | - | seed 7 |  |
| request-expires-early | `approval_time_and_bound` |  |  | - | seed 23 |  |
| approval-keeps-its-postings | `approval_yields_its_postings` |  |  | `TestAWorkflowThatWaitsForApprovalBlocksNobody` | seed 18 |  |
| leases-never-expire | `lease_expiry_and_fencing` |  |  | - | seed 14 |  |
| no-fencing-of-leases | `lease_expiry_and_fencing` |  |  | - | seed 27 |  |
| no-fencing-of-hops | `posting_whose_reply_was_lost` |  |  | - | seed 18 |  |

## What it showed

- **One test was missing.** `refusal-from-a-stale-value` passed every script and test, and only seed 143 caught it. The
  node test in its row was added.
- **The simulator finds five breaks rarely or never.** With seeds 1 to 5,000 it failed 27 for `vote-after-a-rollback`,
  18 for `no-fsync`, 14 for `no-fencing-of-couriers`, 1 for `no-checksum`, and **none** for `no-fencing-of-hops`. Only one
  seed in a hundred uses the real log's files. Since then a fault pauses a gateway with a seal in hand, and the commit
  of an older hop is itself a failure. That catches `no-fencing-of-hops` in 3 of the first 200 seeds.
- **A wrong guess.** The checker was expected to catch `own-effects-unordered`, and reported 0 violations and 180 effects
  in doubt. It was right: a mail that quotes a booking cannot be made before it, so it was parked, and nothing arrived out
  of order. `ordering-keys-ignored` does reorder mails, and took its place in the bench column.
- **A false catch.** In one run the machine ran out of ports, and two breaks were "caught" by tests that have nothing to do
  with them. Now a test counts only if it then passes without the break, and fails with it again.

## Fuzzing

`make fuzz` runs every target for 60 s. One run of each, with one worker on a busy machine, found no failing input:

| what | target | inputs |
| --- | --- | --- |
| the API's stream, on a real cluster | `node.FuzzStream` (4 workers) | 558 |
| the API as JSON | `httpjson.FuzzRequest` | 182,257 |
| commands, against a restarted twin | `txn.FuzzCommands` | 232 |
| the configuration | `catalog.FuzzParse` | 159,442 |
| a call's arguments | `catalog.FuzzBind` | 151,357 |
| workload files | `workload.FuzzParse` | 652,799 |
| the log's files | `wal.FuzzOpen` | 227,447 |
| entries and messages | `core.FuzzDecoders` | 119,704 |
| frames | `link.FuzzReadFrame` | 253,529 |

A minute is too short for the stream and for commands, and both were still finding new paths. Their counts are from
an empty cache: with a corpus of over a thousand inputs, replaying it took nearly all of the minute, or more.
Give them `FUZZTIME=30m`. An earlier run of `catalog.FuzzParse` failed at the 60 s mark with "context deadline
exceeded", after 118,773 inputs. It saved no input, so that seems to have come from the go command's own timer.
