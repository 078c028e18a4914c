# The SDKs are told, and no longer guess

[The contract](../docs/contract.md) has the rules. This entry has why, what was rejected, and how the Go SDK follows them.

## The problem, and how we knew

Twenty-seven open bugs were in the SDKs, and many committed a wrong result from ordinary code. Each fix had added a heuristic, and the next reader found the program that it missed.
Sorted by cause, they came from four things that the SDKs inferred and no language reveals: whose code is running, which object became which write, what a step depends on, and whether an agent has finished.

The guessing was also the SDKs' cost. At 750 workflows a second, a Python worker took 24 ms of CPU for each, where it had taken 6 before those fixes, and added 523 ms at p99.
A survey of each step's surroundings was 70% of its profile. A third of a Go worker's CPU was the stack trace by which a step learned its goroutine.

## The options

A Python prototype of 930 lines, with 50 tests against a real cluster, had the program state each of the four things.

| worker CPU for each workflow, in Python | before | after |
| --- | --- | --- |
| Tidewater at scale 0.03, with only the survey removed; one run each, on two busy cores | 21.4 ms | 7.7 ms |
| three functions, a call and four steps; three runs each | 3.3 to 3.4 ms | 1.5 to 1.8 ms |

Its tests broke the first draft in four ways. An old value passed from one function to another, a `set` in another function dropped unknown members, a nested `update` did too, and a whole agent could lose a race.
That is why a write is compared with two readings, and why `set` is refused after anybody's read.

| rejected | why |
| --- | --- |
| more heuristics | two programs that need opposite results show the SDK the same events |
| an ambient workflow that is valid only in its own task | A's own task can empty a list that holds B's job, and JavaScript has no task to check |
| an ambient mode beside the explicit one | it would keep every bug |
| snapshots that carry a version | `fresh.set(old.stock - 1)` passes the check |
| writing the difference between two whole values | it cannot tell an assigned default from an untouched one |
| a time-out that undoes a call and carries on | built, by starting the attempt again. That waited for the slow call's undo, so a limit of 0.2 s took 2.02 s. `branches` took 0.21 s |

## The 27 bugs

| bug | rule | what the user now sees |
| --- | --- | --- |
| **Gone** | | |
| [unbound-job](bugs/unbound-job.md) | 1 | B's job holds B's `tx`, so it joins B. Python refuses it from another task. A is untouched |
| [timeout-around-a-nested-job](bugs/timeout-around-a-nested-job.md) | 2 | an error at the first charge, whoever would have won |
| [nested-refusal-keeps-sibling-write](bugs/nested-refusal-keeps-sibling-write.md) | 1, 4 | the job's `tx` has ended, and its object is frozen. The caller commits |
| [many-sets-beside-a-call](bugs/many-sets-beside-a-call.md) | 2 | 200 sets and the call take turns in `all`, and commit |
| [pending-call-fails-a-caught-refusal](bugs/pending-call-fails-a-caught-refusal.md) | 2, 3 | an error at the overlap. Otherwise the refusal can be caught |
| [drained-queue-loses-a-race](bugs/drained-queue-loses-a-race.md) | 2 | races are not watched. A queue of reads commits, and one of changes is told to use `all` |
| [equal-assignment-is-unseen](bugs/equal-assignment-is-unseen.md) | 4 | a record is read-only, and an `update` to the old value is refused |
| [aliased-record-splits-in-two](bugs/aliased-record-splits-in-two.md) | 4 | only the alias is read or written |
| [go-set-renames-a-member](bugs/go-set-renames-a-member.md) | 4 | a stored name in another case is an error at the read |
| [set-rewrites-an-untouched-member](bugs/set-rewrites-an-untouched-member.md) | 4 | absent members stay absent, and times keep their text |
| [part-of-a-default-is-copied](bugs/part-of-a-default-is-copied.md) | 5 | a `TypeError` at the `push` |
| [unseen-step-input](bugs/unseen-step-input.md) | 5 | a run's id can only be an argument |
| [step-picks-from-afar](bugs/step-picks-from-afar.md) | 5 | a copy in the first run too, so tests see what a repair sees |
| [stream-in-a-stale-context](bugs/stream-in-a-stale-context.md) | 5 | events from any thread are recorded, and sent again after a pause |
| [first-use-fails-a-question](bugs/first-use-fails-a-question.md) | 5 | the parsed input is never inspected |
| [own-limit-then-a-writer](bugs/own-limit-then-a-writer.md) | 6 | the agent did not finish, whatever answers later |
| [unreported-stream-is-cut](bugs/unreported-stream-is-cut.md) | 6 | the same, since no reason is no evidence |
| [finished-graphs-now-abort](bugs/finished-graphs-now-abort.md) | 6 | every graph that calls `finish` commits. One that does not fails its first test |
| [denial-with-fewer-tools-aborts](bugs/denial-with-fewer-tools-aborts.md) | 1, 6 | an agent is known by its `tx`, and not by its tools |
| **Narrower:** the rest is [what the program means](../docs/contract.md#what-a-program-means) | | |
| [lost-race](bugs/lost-race.md) | 2 | Python refuses the race. TypeScript and Go refuse the replacement while the loser runs |
| [unawaited-work](bugs/unawaited-work.md) | 1, 2 | the late call is an error. What came before it commits |
| [second-read-lets-an-old-value-undo-an-add](bugs/second-read-lets-an-old-value-undo-an-add.md) | 4 | "its stock was read as 10, and is now 4", even after a second read |
| [input-differs-between-workers](bugs/input-differs-between-workers.md) | 5 | nobody is asked again, unless the differing part is given to a step or quoted |
| [made-default-arrives-set](bugs/made-default-arrives-set.md) | 4 | a patch goes through `update`. Records and results are whole values |
| [unrelated-statement-sends-records-ahead](bugs/unrelated-statement-sends-records-ahead.md) | 4 | no half-changed record is sent. A `put` with `expect` saves the guarding read |
| **Changes of protocol** | | |
| [own-unset-list-across-an-upgrade](bugs/own-unset-list-across-an-upgrade.md) | | the list of unset fields has a field of its own, so no member is reserved |
| [unchecked-by-an-old-worker](bugs/unchecked-by-an-old-worker.md) | | level 4 refuses an irreversible function from a worker that cannot check its arguments |

`sdk/scenarios/contract_test.go` is one table of programs for all three SDKs, and names each of these bugs that all three languages can express.
The four about agents, the two about the protocol, TypeScript's default and Python's differing input are in those SDKs' own tests.

## A repeated call

[Accounting for calls](accounting-for-calls.md) had the adapters and `sluice mcp` mark every call of a model as a meant repeat, since the model had been shown the first result.
That premise fails within one turn. And a small real model repeated itself in 17 of 20 runs, which committed two charges, bookings and mails.

Now the model is given the first result. A model of the rule was checked on 4,681 sequences, and its eight mutants failed. It showed that each run must start with no earlier calls,
or a repair is told of a charge that its commit will undo. So `sluice mcp` keeps no table. It asks `tx.Repeated`, which is the check that already refused code's repeats, and a call that `stale` has dropped is simply not in the new run.

"Put 5, put 6, put 5" looks like "charge, mail, charge". The gateway therefore lists a record's `put` and `delete` as `repeat`, and no client needs to know what an operation is.
A gateway of 0.2.0 lists no such thing, so through one the third put is answered as a repeat. Upgrade the gateways before `sluice mcp` and the agents that call such tools.

## Choices in Go

Go already passed its `Tx`, but had one for a whole run. It guessed which goroutine a step was on, which steps had begun together, and which stored member each field had come from.

| question | chosen | instead of |
| --- | --- | --- |
| How does a step know its place? | by its *strand*: the workflow's function, or one function of `All`. A transactional function shares its caller's | a place for each function, as in the prototype. Go's closures have no names, so a repair that skipped one function would renumber all later steps and questions. A step in the workflow's own strand keeps 0.2.0's key if it is pure, as does a question |
| What stops a step from capturing a run's variables? | it must have been declared before its client connected, by a count of the process's steps | "before its app starts", which `Recorded(new(App), ...)` inside a workflow would pass |
| How is a name in another case found? | by comparing the stored JSON with what its decoded value marshals to | walking the type, which cannot see into a type that unmarshals itself. A zero under `omitempty` is missed at the read, and caught by the update that would add its twin |
| Does `Get` use what the run knows? | no, only the check of a write does | the prototype's cache, under which a read after a write would miss a trigger's change |
| Does a call in `All` hold its turn until it is answered? | only until it is sent, since the gateway keeps the order | the prototype's way, which would have made the outside check's parallel calls sequential |
| Where do a decline's unchecked tools go? | in `Result.Unchecked`, which comes with the error | a wrapper, which would break `err == errMine` silently |
| Is a missing member of a submitted input unfit? | no, since zero is every field's default. An unknown or wrong member is | requiring every field without `omitempty` |

An `Update` after a SQL statement sends `expect` in place of a guarding read, but only if no write is kept back. It would overtake that write, which a foreign key could mind.

## What it costs in Go

`sluice bench workloads/tidewater.toml --scale 0.1 --for 40s`, with 0.2.0 and the new SDK in turn, and all processes on three cores of a busy machine. No run had a violation, and each pair committed the same workflows.

| seed | workers' CPU for each commit, before | after | the runtime's, before | after |
| --- | --- | --- | --- | --- |
| 1 | 1.33 ms | 1.03 ms | 5.03 ms | 5.01 ms |
| 2 | 1.21 ms | 1.02 ms | 4.64 ms | 5.14 ms |
| 3 | 1.36 ms | 1.07 ms | 5.12 ms | 5.15 ms |

That is 16 to 23% less, where the profile had suggested a third. The figure includes the load generator and its history, and we did not profile again. The workers' peak memory rose from 537 to 554 MB.

The design expected 600 lines of Go to go and 350 to come. The guesswork did go, but Go had no transactional functions, streams, tries or branches of submitted workflows, so the package grew from 5,041 lines to 5,579.

## Tests that were replaced

| test | why | in its place |
| --- | --- | --- |
| scenarios `a-step-inside-a-step`, `calls-inside-a-step`, `aStepThatSubmitsIsNotRemembered`; the Go tests of a step or a pause inside a step | a step cannot use its `tx` | `TestAStepCannotUseItsTx`, `TestAPauseInAFunctionIsNotGivenAnEarlierAnswer` |
| scenario `a-step-that-changes-its-input` | a step is given a copy | `TestOnlyADeclaredStepMayChangeItsInput` |
| both scenarios of branches that change places; the Go tests of steps that wait for each other, or run side by side | steps overlap only in `all` | "steps side by side keep their own results" |
| the Go tests of a closure with a stale value or a random id | a step is no closure | "a step that reads a global is not reused", `TestAStepCannotCaptureTheVariablesOfARun` |
| records' `changesInPlace`, and the nested function that took its caller's writes with it | withdrawn | the clauses of rules 3 and 4 |
| Go's tests of `withUnknownMembers` and `overlay`, and the one that timed them | that code is gone | `TestAnUpdateWritesOnlyItsMembersOrIsRefused`. Appending to a list with unknown members is now refused |
| `callsInsideAStepThatIsApproved`, `mistakesUnderFaults`, `refusedByACallThatDecides`, `aRepeatedIDThatRanAheadHasNoEffect` | they made changes in a step, or at once on one `tx` | the same calls and faults, with the calls in turn |
| `badSubmissions`, `aFailureIsValidatedAndFinal`, `TestASubmissionThatCatchesAReadFunctionsErrorMayStillFail` | an error is no longer final | the same, ending in `Fail` |
| `buyWithQuestions`, `TestParallelCallsOnOneRecordSeeEachOther`, the test of an undo in flight, the outside check's `together` | goroutines shared a `Tx` | the same calls at once, in `All` |
| MCP's `lost-answer` and `failover` | a repeat is not made | `lost-answer` wants one charge. Both old tests run as they were on a tool with `repeat` |

A second reader compared the last four rows with their old text, and the lab's workloads too. One had become looser. `refusedByACallThatDecides` no longer had a debit, a deciding call and a mail in flight together,
so `refusedByACallThatDecidesBesideOthers` now does. The calls of the other two fault scenarios were already made in turn, inside their step. The rest have the same calls, timing and checks.
No lab workload lost a call, a step or a fault. The outside check's step now has its result in its input, but that result was a function of the old input.

## The attempt to break it, in Go

Programs were written from the documents, and run against real processes.

| program | result |
| --- | --- |
| 100 submissions, each with 3 branches. A branch has 3 charges, 2 pauses and a time-out, in nested `All`s. 9 workers and 3 nodes were killed | all committed. Their 300 charges stood, 376 others were undone, 200 questions were asked, and no answer went astray |
| 15 updates through embedded structs, `omitempty`, `omitzero`, `,string` and types that unmarshal themselves | 14 were right or refused. `{"n":5,"N":0}` was read as 0, and is now an error |
| 6 renames of 120 records, embedded and in PostgreSQL, beside 2,002 increments by workflows and by another program | no increment or digit was lost, and the index found all 120 |
| 4 orders of updates and a SQL statement | all right or refused |
| 5 orders of updates and a trigger | **4 lost the trigger's change.** See below |
| a `set` of an object that a failed function had read | **it dropped an unknown member.** All three SDKs dropped a function's readings with its writes. They now keep them, as they were before those writes |
| a submitted input whose type has `UnmarshalJSON`, as for defaults | **it ran without a member that the type lacked,** since `DisallowUnknownFields` does not reach into such a type. A member that the type does not write again is now given another value, and must make a difference |
| a booking that returns a NaN, or a string cut within a letter | the workflow aborted, but its undo was parked. The undo is now given that result whole |
| parallel reads of a tool that was declared after the worker had connected | each workflow aborted, until the worker reconnected. The answer now says whether the overlap was allowed |

A missing member of a submitted input stays zero. Adding a field whose zero means "as before" is how Go programs change a type, and requiring it would park every waiting submission. A renamed field is still caught by its old name.

### A trigger's change was lost

A run read an item with a stock of 10, stored an order whose trigger took 1, and updated the item's name. The stock was 10 again. An update is a put of the whole document, which every SDK builds on the run's last copy.
Python and TypeScript also answered a second `get` from that copy.

| option | verdict |
| --- | --- |
| read again before each update that follows any write | It doubles the calls of a loop of updates, on the embedded store too. And it misses a transactional function, whose writes all go after its reads |
| always send `expect`, and merge on a refusal | Right, and it would commit where we refuse. But it doubles each put's bytes and needs a new loop in three SDKs |
| merge in the lane | a guess, since a put does not say which members were meant |
| **the lane refuses a put over a change that its run has not seen** | chosen. It is one rule for every client, and costs only tables with triggers a guard |

A member that the trigger sets again at that very write does not count, or a row with `updated_at` could not be written twice. At first that exemption lost updates of its own. A trigger that appends to the list it is given kept only the last of three entries.
The lane now tries such a put under a savepoint, and then makes it with those members as it found them. If the run has changed such a member itself, the put is refused unless both ways give the same value.
That refuses some sound puts: a second address after a trigger has lowered the case of the first looks just like a new stock after a trigger has capped it.

A `get` in Python or TypeScript now asks the gateway if any write has gone since its copy was read, as Go's always did.
That can cost a call which it did not, on the embedded store too, and was not measured.

## A workflow inside a workflow

Only Python refused a nested `app.run` or `start`, and only on the function's own stack. So `gather(child.start_async())` mailed for an aborted order, as any nested run did in TypeScript and Go.
All three now refuse it wherever the language can tell.

| | how it tells | what it cannot see |
| --- | --- | --- |
| Python | a context variable, which is emptied when the workflow's function ends | a plain thread or pool |
| Go | a value in the `ctx`, likewise | `context.Background()` |
| TypeScript | `Error.captureStackTrace` up to the function that awaits every workflow, which leaves no frame if that is not a caller | a callback, or a promise that the workflow does not await |

`AsyncLocalStorage` would see callbacks too, but in Node 20 it puts a hook on every promise of the process.
The context variable was [rejected at first](python-sdk.md), since a pool's task inherits it from the workflow that happened to start the pool. That task is now refused while this one workflow runs, which is an error and no wrong commit.
`test_what_has_a_life_of_its_own_may` had pinned that such a task commits during the workflow. It now starts its child afterwards, and the old program is among those that are refused.
Three of TypeScript's tests ran a workflow inside another on purpose, and now do so with `Client.run`.

**The attempt to break it** ran 21 programs in Python and TypeScript. A task that outlives its workflow, `after_commit` and a tool's own code may all run or start one.

| program | verdict |
| --- | --- |
| TypeScript with `Error.stackTraceLimit = 0`, or its own `prepareStackTrace` | the nested workflow committed. The check now sets both for itself |
| Python: a workflow runs apart, in a task that another has made, and nests a third after that other has ended | the third committed. A context now keeps every function from which it comes |
| Python: a pool's task runs a workflow while the one that made the pool is open | refused, as above |
| TypeScript: a job calls `app.run`, while a workflow waits behind it on one chain of promises | refused, since V8 counts that as awaiting it. It is an error and no wrong commit, and the guide names `Client.run` for it |
