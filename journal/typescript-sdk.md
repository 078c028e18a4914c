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

## An agent whose end cannot be seen

`generateText(recorded(tx, settings))` leaves the loop to the caller, so the adapter sees neither its start nor its end.

| option | verdict |
| --- | --- |
| `run(tx, () => generateText(…))`, as in Python | It sees both ends. But a stream outlives the closure, and every documented call would change its shape |
| `onFinish` | It is not called after an error, and a caller can replace it |
| Throw from `stopWhen` | It breaks a loop of the caller's own, which asks for one turn at a time |
| **The agent keeps its caller's `tx` until there is evidence that it has finished** | Chosen. Rule 2 then does the rest: the next use of that `tx`, or the return, aborts and says why |

A request joins an unfinished agent only if its prompt goes on from that agent's last turn. So another model's answer cannot finish it. A response that ends an agent is judged inside its step, and is not recorded,
or each try would be given the same cut answer. An agent that stops at `stopWhen` has no such response: it aborts, and a submission is parked.

A failure of `generateText` reaches the caller, so the agent throws like any function. `textStream` hides errors, so in a stream the same failure ends the workflow.

## What still guesses

A tool of an agent without the adapter can capture its workflow's `tx`. To the SDK that is the workflow making a call. The design keeps the guard, which had needed asynchronous context.
It now reads the asynchronous stack, only at a change, and only while the AI SDK says that some tool is running. A bundler that renames or moves `executeTool` hides the tool, and the guard then says nothing.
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
  and the first two refuse a `preprocess` that reads an old name. A member that only a later choice of an untagged union lists is still dropped unseen.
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
