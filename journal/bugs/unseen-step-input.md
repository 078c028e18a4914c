# unseen-step-input: a step is reused although a random id that it used has changed

**Closed** by rule 5 of [the contract](../sdk-contract.md): a step is declared before the app starts, so a run's id can only be its argument.

## How it showed

It is what remains of [stale-step](stale-step.md), in all three SDKs, when code does not follow [the guide](../../docs/durable.md#record-what-is-costly). A workflow makes a random id, and a step uses it without having it in its input. A repair makes another id, and is given the first run's result. The time, and the order of a Go map or of a pool's jobs, do the same.

## Cause

These two executions show the SDK the same calls, answers, names and inputs:

1. Each run makes a random id, and the step's function puts it in a note. The step must run again.
2. Each run makes a random id for its log, and the step's function does not use it. The step must be reused, since a model turn before a stale read is paid for once.

They differ only in which memory the function reads.

## Fix

None is possible while a step that is not marked pure can be reused. Reading a function's bytecode and comparing its variables was tried, and missed ordinary code: see [stale-step](stale-step.md). Go and JavaScript do not show a closure's variables at all. Python's `sluice.step` never reuses a run's own closure, which leaves global variables and `tx.step`.

The safe way is to put the value in the input, or to make it a step of its own.

## Tests

`TestAStepIsNotReusedWithAnotherRunsRandomID` in client, which is expected to fail.

## Cost

None.

## Attempts that failed

A random id that has been in an earlier call's arguments is in the step's key already. Watching the sources of randomness and of time would catch the rest, but both executions use them, as every HTTP client does. Each model turn would then be paid for again.

Reusing only pure steps removes the bug, and was tried in TypeScript against a real cluster. Each step before a stale read was paid for twice.
A submitted workflow that drafts a text and asks a person about it got another draft after each answer, and was parked after eight.
Its author would have to mark the step pure, which misses a stale answer as well as a random id.

Two other rules were worked through, and not built:

- Reuse a step only if its function is the same object, or captures nothing. Nearly every step in Go and TypeScript is a closure over a model's client or a prompt, so this is the last attempt again.
- Distrust a run's steps if it makes other calls than the last run did from the same answers. But the id may first appear in a write that follows the stale read, where the calls differ anyway.

**No fix is left to try** while execution 2 must be paid for once.

## Who found it

A developer found it, while fixing or attacking related code.
