# A repair reused a step that had used a stale value

## How it showed

A workflow read a stock of 10, and a step subtracted 3 from a variable that held it. Another workflow sold 6. The repair reused the step, and committed 7.

## Cause

A step's key was its name and input. Python added a guess at what the function had captured, from its bytecode, and TypeScript one from its number of parameters. Both missed ordinary code, and Go had none.

## Fix

In all three SDKs the key now has a digest of all that the run has been given when the step is called: each answer with its tool, arguments, reason and status, each answer to a question,
and each other step's result or error. A step during which an answer arrives is not recorded. A step that is marked pure has neither condition, and the adapters' model requests are pure. `_captured.py` is gone.

A step during which another step ended may have awaited that result. [step-awaits-a-later-one](step-awaits-a-later-one.md) has the rule for it.

Two branches that call a step with one name and input could swap results if their order changed, with no answer differing. So the SDKs note which branch calls each step: by a context variable in Python
and TypeScript, and by the goroutine in Go. Once two branches have called such a step, a marker is recorded and the workflow does not reuse it. If a run has already reused it when the second branch
arrives, the attempt is tried again. In Python, `sluice.step` also reuses a closure or a bound method only if it is the same object, which keeps what the bytecode used to catch.

What remains is a value that is neither in the input nor from Sluice, such as a random id in a global variable. A run in which it has changed and one in which it has not show the SDK the same calls, answers and inputs.

## Tests

`repro.TestStaleStep`, `client.TestReuseBugARepairRunsAStepWhoseClosureHasAStaleValue`, `client/step_test.go`, `test_steps.py`, `durable.test.ts`,
and for every SDK `sdk/scenarios/steps_test.go`.

These tests expected a step after a changed answer to be reused, and now mark it pure, with the same expectations: `approvalAndARepairElsewhere`, the records runners' `think`,
`clienttest`'s `sell` and `retail`'s conversations. The load generator's pauses are pure in all three languages.

## Cost

A step after a stale read is paid for again unless it is pure. So is one that follows a new receipt in a resumed workflow, and a person may then be asked about a new text.
Another Python process repeats a closure or a bound method that is not pure.
A Go step takes a stack trace. An adapted agent's model turns cost what they did.

## The attempt to break it

Programs that were run in all three SDKs found one wrong commit, [step-awaits-a-later-one](step-awaits-a-later-one.md), and that steps on goroutines or threads side by side were paid for twice. Both are fixed. A Python program with a step after each kind of call paid for each once, across a repair and across two pauses. A value from outside Sluice is [unseen-step-input](unseen-step-input.md), which also covers two branches that one goroutine runs in turn.

The steps that were marked pure were read. Each is a pause with a constant result, or has what it uses in its input, or is marked in order to show that it is reused.

## Who found it

A reviewer of the SDKs found it at 1ecd375.
