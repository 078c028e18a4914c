# lone-call-arguments: a repair was given arguments that had been used

## How it showed

`deposit_all(zip(names, amounts))`, called outside a workflow, was repaired with its empty iterator, and reported success for nothing. A function that added 5 to its argument added it in each run.

## Cause

Every run of the call's own workflow was given the same objects.

## Fix

Such a call is now refused ([stray-call](stray-call.md)). But `app.run(lambda: deposit_all(rows))` would have the same fault. So the SDK notes each argument of a transactional function that is an iterator, or that the function has changed, and aborts if a later run passes that very object. The error says to make it inside the workflow. TypeScript does the same for a schema that does not copy its input.

This sees the arguments themselves. Any other variable that a workflow keeps between its runs is still its author's to get right, as condition 10 says.

## Tests

`TestLoneCallArguments` in internal/lab/repro, ported to `app.run`: it passes the object from outside, and after the refusal follows the error's advice and requires the right balances. "a repair is not given an input that an earlier run has changed" in sdk/typescript/test/records.test.ts.

## Cost

A transactional function's arguments are encoded before and after each call.

## The attempt to break it

The port was read, and is stricter than the original: a refusal no longer passes unless the advised form then gives the right balances. A function whose change of its argument would do no harm twice is refused in a repair too. That stays, since the SDK cannot tell it from one that skips its work the second time.

## Who found it

A reviewer of the SDKs found it at 1ecd375.
