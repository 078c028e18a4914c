# The contract in TypeScript

[sdk-contract](sdk-contract.md) has the six rules and the designs that lost. This entry has what TypeScript added to them.

## The problem

The SDK kept the current workflow, function, step and agent in `AsyncLocalStorage`. It watched callbacks with an async hook, turned records' members into accessors, subclassed `Promise`
to see who awaited a call, and took a stack trace to see whether that was `Promise.race`. Each guess had an open bug beside it. Twenty-two of its files imported one another in a circle.

All of that has gone. The source, without generated code, went from 6,565 lines to about 5,900. The design had estimated 1,700 out and 550 in. It had not counted
repeated calls, a provider's retries, tries, branches, the fit of an input, or results that cannot be sent. `npm run lint` refuses an import cycle, even one of types, and any import of `AsyncLocalStorage`.

## CPU

Old and new ran in turn, on three cores that also held the whole cluster. The server was 0.2.0 for both, so these are also runs of the new SDK at level 3.

| worker CPU for each workflow, ms | before | after |
| --- | --- | --- |
| `sluice bench workloads/tidewater.toml --sdk typescript --scale 0.03 --for 35s`, seeds 1, 2 and 3 | 6.60, 5.93, 7.43 | 5.87, 5.89, 6.55 |
| an `App` with three transactional functions on one record and four steps; 3,000 workflows, 50 at a time | 1.59, 1.59, 1.63 | 0.68, 0.55, 0.64 |

No run of Tidewater had a violation. Its p99 of added wait was 53, 42 and 74 ms before, and 46, 51 and 56 ms after.

Tidewater gained 1 to 12%, which is within the spread between runs. Its worker uses `Client` and pure steps, so it had never turned most of the guessing on. Each of its twelve processes also commits
under eight workflows a second, with about twelve writes for each, so little is batched. The second row is a program that did pay for the guessing. Part of its gain is one call fewer for each later function,
since a run now keeps the records that it has seen. The parts were not measured separately.

### Towards half

The aim was half of 5.5 ms on `tidewater.toml --scale 0.25`. **It was missed: we gained 9%.** In a profile, protobuf had 14% of the main thread, the bench 9%, socket writes 6% and the collector 5%. No function of the SDK had over 2.2%.
V8's other threads, which compile and collect, added 23%.

Each version got one process in the same run: `--scale 0.075 --for 45s` on three cores of a busy machine, three seeds, no violation.

| change | ms for each workflow | gain |
| --- | --- | --- |
| before | 7.13, 7.59, 6.35 | |
| a shortcut parses each call's arguments once, and checks a path with one expression | 7.13, 7.33, 6.29 | 1.5% |
| and requests, calls and a step's context are plain literals, with no spread and no getter | 6.50, 6.79, 5.92 | 7.4% |
| not kept: and up to eight notes are encoded together | 6.50, 6.73, 6.12 | none |
| not kept: the third row under `node --single-threaded` | 6.36, 6.74, 5.71 | 2%, and the flag is the application's |

What binds is that a process wakes about 17 times for each workflow, and runs a little of much code each time. Generated encoders could save most of protobuf's share, but would take another library.

## An agent whose end cannot be seen

`generateText(recorded(tx, settings))` leaves the loop to the caller, so the adapter sees neither its start nor its end.

| option | verdict |
| --- | --- |
| `run(tx, () => generateText(…))`, as in Python | It sees both ends. But a stream outlives the closure, and every documented call would change its shape |
| `onFinish` | It is not called after an error, and a caller can replace it |
| Throw from `stopWhen` | It breaks a loop of the caller's own, which asks for one turn at a time |
| **The agent keeps its caller's `tx` until there is evidence that it has finished** | Chosen. Rule 2 then does the rest: the next use of that `tx`, or the return, aborts and says why |

A request joins an unfinished agent only if its prompt goes on from that agent's last turn. So another model's answer cannot finish it. A response that ends an agent is judged inside its step, and is not recorded,
or each try would be given the same cut answer. An agent that stops at `stopWhen` has no such response, so its last turn's record is withdrawn.

A failure of `generateText` reaches the caller, so the agent throws like any function. `textStream` hides errors, so in a stream the same failure ends the workflow.

## What still guesses

A tool of an agent without the adapter can capture its workflow's `tx`. To the SDK that is the workflow making a call. The design keeps the guard, which had needed asynchronous context.
It now reads the asynchronous stack, only at a change, and only while the AI SDK says that some tool is running. A queue or a callback between the tool and its call ends that stack, and the guard then says nothing.
Sluice's own `tools()` do not depend on it.

The first version took any frame named `executeTool`, which is a common name in programs' own loops. It also passed the adapter's own tools only by luck, since a promise with two handlers ends V8's asynchronous stack.
Replacing that queue showed it. The adapter now has a marked frame of its own.

## Smaller choices

- **The idempotency key is an argument.** `idempotencyKey()` was asynchronous context, with the fault of [unbound-job](bugs/unbound-job.md). It has no stub that shows the new line, as `step` has.
  A stub would fail inside an irreversible function, after the commit. A missing export fails before the worker starts.
- **Records use `Object.freeze`.** A proxy could give a better message, and throw in sloppy mode, but `structuredClone` refuses a proxy.
- **`update` refuses `undefined`.** `{ coupon: undefined }` means "remove it", and `{ email: input.email }` means "leave it". Either reading would commit a wrong record for the other.
- **A default is frozen only if two parses share it.** To freeze all that a schema adds would break `.default([])` and a `push`, in an irreversible function, after the commit. The old code read Zod's internals.
- **The fit of an input** needs three signs that a member is dropped: the parsed value lacks it, the JSON Schema does not list it, and the parse is the same without it. The first alone refuses a renaming transform,
  and the first two refuse a `preprocess` that reads an old name.
- **Calls keep their order while a schema is asked.** We guessed that rule 2 had made order a matter of course. The old test of [async-schema-reorders-calls](bugs/async-schema-reorders-calls.md), moved into `tx.all`, shipped before it packed.
- **Bytes arrive as base64,** since no type exists at run time to restore them. For the same reason it is the compiler, and not the worker's start, that refuses a result with a `Date` or a `Map`.
  If one is returned all the same, or is too large, the undo gets the rest of it. A lost part throws when it is read, because `cancel(undefined)` would count as done.
- **A put carries `expect` only where its function can no longer be dropped,** as after a statement. Such a put must be sent at once, and anywhere else that would make a caught error end the workflow.

## What was checked

Ten checks were removed from the build in turn, at least one for each of rules 2 to 6, repeated calls and the fit of an input. Each made between one and sixteen tests fail.
The tests of the rules also passed against a cluster of 0.2.0. Only the 100 writes with a call after each do not, since that needs `expect`.
The outside check's trial `wild`, with seed 11 and 12 faults, had no violation in 10,477 workflows, of which the TypeScript worker started about 780. No real model was tried.

## Tests that changed

`ts_cases.mjs` has gone from internal/lab/repro, with the tests there that played nothing else. Its cases are in sdk/typescript/test, each named for its bug.

| the old tests pinned | now |
| --- | --- |
| changes in place, watched members, copies given to nested functions, and objects that left-behind code holds (records, record_tools, values) | `records.test.ts`: each such assignment is a `TypeError`, and the record is unchanged. `record_tools.test.ts`: no write undoes a tool's change |
| the texts of times and unknown members kept through a `set` | `records.test.ts`: an update writes only what it names |
| a write through a field's old name succeeds | it is refused |
| races, unawaited work, `bind`, listeners, and left-behind errors (records, client, ts_cases) | `handles.test.ts` |
| steps that are closures, nested, grouped or await each other; streams found by name; fingerprints (durable) | `steps.test.ts`, and the overlaps in `handles.test.ts` |
| an input with a random or timed default is refused, without blocking the thread (four tests of durable) | it is accepted, and `steps.test.ts` checks that its mail and its booking agree. The check and its timers have gone |
| a child's schema calls a transactional function; a nested call does not walk its list of records | deleted: a schema has no `tx`, and nothing looks for records in an input |
| a default is copied, or a tool gets the shared one | `values.test.ts`: a change reaches no other call, and is not swallowed |
| a result that is a `Map` or a `Date` fails a submission for good | `durable.test.ts`: it costs a try |
| an agent's tool that fails after a change ends in "after it had changed something" | the workflow ends with the tool's own error, and the refund is checked as before |
| a withdrawn setting, with a call beside a function or left to its caller | the first is a `tx.all`, which must commit the right stock. The second is refused by rule 2, and is deleted |

### A second reading

| change | verdict |
| --- | --- |
| a random or timed default is accepted | Looser. The test expected Tuesday to commit after a yes to Monday, and a question with the input's random id was asked for ever. A pause now keeps the input's defaults, and the test expects what was approved |
| the withdrawn setting beside a function | Looser. No function was open during the call, and its stock of 50 could not show a lost write. It has its old interleaving again, and writes 40 |
| the withdrawn setting whose call is left to the caller | Rightly deleted, but nothing pinned that refusal for a change. `handles.test.ts` now does |
| the bench's `rethink` step is pure | No easier. Its name has the run's number, so it is never reused. Python's is pure too |
| outside's worker.mjs | As strict. The same calls overlap, now in `tx.all`, and a `delete` with a `set` is still one put |
| closed bugs that share a case | Fair where the rule has removed the API. This was checked by their names and the new cases' text: the old programs cannot run |

## The attempt to break it

Ordinary programs ran against `sluice dev` and a mock shop. Each row has a test that failed before its fix.

| the program | what it did | the rule now |
| --- | --- | --- |
| a fallback wraps the model after `recorded` | it answered for an agent whose writes had been dropped, and that committed | the loop's model must be the recorded one |
| `onFinish` makes a call, which is refused | the AI SDK ignored the error, and the rest committed | a callback's error ends the workflow. To count only Sluice's errors would miss a `JSON.parse` ahead of a write |
| a tool throws `Fail` | the model was told, and said "Done" | it ends the workflow |
| add a line, total, add a line, total | the first total committed | as in Python, a function that only wrote records runs again if what it read has changed |
| check out, change the cart, check out | the second was taken for a repeat | it aborts, since it may be a new call |
| a function dislikes its agent's answer and throws, and the conversation goes on | its model believed in dropped writes | a layer knows that it was dropped, whoever threw |
| a model numbers each response's calls from 0 | an id in the history let a rerun charge twice, and nested agents were refused | a call is known by its agent, and by how often its prompt had that id |
| `set` extends a list whose items have a newer member | the member was lost | it is refused, as in `update` |
| an untagged union with its narrower choice first | an input lost a member | a member is suspect if any form that fits lacks it |
| sloppy code assigns to a record | it was ignored | each member has a setter that throws. [A member that is added](bugs/sloppy-code-adds-a-member.md) still is |
| a bundle of an agent without the adapter | it committed, even unminified | a frame is known by where its function starts |
| an old workflow makes no call | it took `tx` for its input | a function with one parameter may declare no input. A trap on `tx` would miss `{ name }`, which a `tx` has too |
| an agent stops at its limit, or at a refused final tool | it was parked at once, and not repaired after a stale read | it has thrown, and the record of its last turn is withdrawn |
| `await result.text` in a provider's outage | the outage was taken for the program's error | it ends the attempt as an outage |
| a function's `Promise.all` of reads fails, and its caller goes on | the commit was refused, for a call in flight | the seal waits for it |
| a booking returns an instance of a class | its undo was parked | the undo is given its fields and getters. One with `toJSON` still arrives in that form: to pass that over parked a refund in the scenarios |

The setters have a price. To freeze an order of 13 values took 3 µs, and takes 20. A list of 1,536 numbers took 0.1 ms, and takes 1.4.

These held: ArkType's defaults and morphs in each kind of function and in records, `update` across the choices of a union, two pauses and a stream in `tx.all`, and a cut answer, which was asked again on each try and after an operator's retry.
`anAgentIsCutShort` now accepts only that ending.

Before the fixes of `Fail` and of the checkout, 597 submitted agents ran through 5 kills and 5 pauses of workers, and 5 pauses of nodes. They were split evenly between `generateText`, UI streams and loops of their own.
Every call had the id `call_0`, 3% of responses were cut, 8% of last turns ran into the limit, and a fifth of the agents paused. Each committed with one charge standing, one booking and one write of its record.
Two had not ended 100 s after the load, and did so when they were looked at again. The last of them was waiting for its fifth try.

Two things were left. If `branches` share one `send`, the loser's `Retraction` clears the winner's text too, so the guide says to give each its own.
An import of `idempotencyKey` still fails without showing the new line, for the reason above.
