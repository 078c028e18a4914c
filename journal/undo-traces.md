# Undo traces: end only on answers from before the undo

## The problem

A repair cancels order 1. The service still lists it, or refuses its number as a duplicate. The next run takes that for "ordered already", and commits with no order
([repair-commits-on-its-own-undo](bugs/repair-commits-on-its-own-undo.md)). `TestARepairCommitsOnAnotherProgramsOrderThatLooksLikeATrace` shows that the answers are the very same as with another program's order, so only the tool can say which it is.

In 0.2.0 silence meant that an undo erases. The one alternative failed a workflow after any undo, so a worker's death failed a submission for good ([declared-trace-fails-a-submission-for-good](bugs/declared-trace-fails-a-submission-for-good.md)).

## The options

An exhaustive model played 2,100,480 executions: up to three runs, each any program of three reads and orders, with rivals between the runs, on services that list a cancelled order, refuse its number, both or neither.

| rule | wrong commits | right commits | refused needlessly |
| --- | --- | --- | --- |
| 0.2.0, silent | 1,006,446 | 1,094,034 | 0 |
| 0.2.0, declared: no seal after an undo | 0 | 119,040 | 974,994 |
| as many calls must stand again, as the guard of declines had it | 323,394 | 834,846 | 259,188 |
| only known reads, but any refusal | 342,934 | 584,338 | 509,696 |
| known answers, which later calls may add to | 13,434 | 317,698 | 776,336 |
| known answers, which outlive a rival's change | 2,818 | 306,490 | 787,544 |
| **only answers from before the undo, until a rival's change** | 0 | 287,498 | 806,536 |

The last was chosen. Its cost is large for a function that does something else in each run: with every tool at `true`, 89 runs of the simulator did not settle, since their callers retry until they commit.
So the key is required, and has no default. A change to `false` is no change of terms, so that it can be made under load.

## Where the design was wrong

The model let rivals act only between runs, so its rule let answers lapse at a change *after the undo*. A rival can also come between the read and the call:

    a run finds that Ann has an order        a rival removes that order, and commits
    the run opens another, and is repaired   its order is cancelled but listed, so it finds again that Ann has an order

A rival can also change a part of a wide read that the call does not touch. So knowledge belongs to each answer. The log watches the answer's own resources from the position at which it was given.
An answer is added only if no trace touches it, which also lets a second worker's death pass on another resource.

The design kept digests with each pending call, which grows with the square of a run's length. They are now kept once, by id.

It also kept the whole trace on disk with the id's outcome. But an outcome may live in a home, which decides nothing, and a row on disk cannot be told of a rival's commit without a read for every commit.
So a trace stays in memory while its id is being tried, and then goes to the orderer's own store, without its known answers. A cluster whose tools all say `false` never reads that store.

A service may answer a duplicate with "done" and the cancelled order. The log catches that if the new call's undo would be the one that was sent. To compare only the values from `{@result}` would fail
two lines of one cart, so the arguments that the undo names count too. A hosted function's undo is opaque, so it is not caught there.

## Outages

A submission that charged and then met an outage was charged and refunded on each pass, about 70 times in the first day ([charged-on-each-pass](bugs/charged-on-each-pass.md)). Each of those undos may leave a trace.
0.2.0 kept the attempt and its charge over the outage. That needed provisional reads and about 200 lines, and still failed with a refusal or a read beneath the charge, a scope, or a fresh request id.

Now the submission remembers its **obstacle**, which is the read that failed or the bound that was full, and looks at that before it charges. Nothing stands meanwhile, so none of those cases is special.
The design heeded an obstacle at once. But the read may name the undone charge, and so fail for ever, and one brief outage would then cost an hour. So it is heeded from the second undone attempt on, as the old rule was.
`TestASubmissionChargesOnceAnHourWhileItsLaterReadFails` counts 2 charges in the first hour, and 1 in the next. An attempt that runs out of time behind another workflow has no obstacle, and only the growing pause.

## The simulator

The seeds from 5·10^12 have a board whose scans show a workflow its own undone swap. No serial order gives that answer, so the existing check of every commit and decline judges the rule.

## Tests that changed

- `TestNoRunCommitsOnTheTraceOfACallThatARepairHasUndone` uses a tool that is silent, as it did before every tool in the tests stated the key.
- `TestADeclaredTraceIsForgottenWithItsOutcome` now makes a read, since a run with none would pass in any case, and waits three minutes longer.
- `TestAnAttemptThatMeetsAnOutageKeepsItsCallsFromTheThirdTime`, `TestAnAttemptWithAScopeIsNotKeptOverAnOutage` and the script `submission_keeps_its_calls_over_an_outage` run unchanged at level 3.
  The test above and the script `submission_waits_for_its_bound` take their place at level 4.

## The attempt to break it

On three replicas and two gateways, a mock kept listing its cancelled orders. No retry committed on one: after a home was added, after 200 s, after a kill of every node, after a restore of both groups, or if its attempt was open at the backup.
Nine submissions met an outage of two minutes, with four kills. Each was charged and refunded twice, and then committed with one charge.

- **Thinking for longer than `record_memory` does no harm.** A first test said that it did: the read grew too old, so the commit undid the order on top of it. A cure was written, and taken out, since real processes
  committed without it after 100 s. That test had left out the gateway's refreshes. An attempt that does miss them, as after the loss of its gateway, may still fail for its trace, which is safe.
- **A call from level 3 whose tool was silent left no trace.** That is [closed](bugs/silent-call-across-an-upgrade.md).
- **With `true`, a retry that is given the same seat fails,** if the undo names only that seat. It cannot be told from a duplicate that is answered with the cancelled booking, so it stays, and the guide says so.

The other changed tests are as strict as they were. No test has an outage with a scope at level 4, where a scope is no special case.
