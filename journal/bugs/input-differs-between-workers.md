# input-differs-between-workers: each new worker drafts again, and asks the person again

**Closed** by rule 5 of [the contract](../python-sdk.md): an input is known by its JSON, so only a part that is given to a step can repeat that step.

## How it showed

A tester of recent fixes found it together with [fingerprint-asks-for-ever](fingerprint-asks-for-ever.md). A Python workflow drafted a text in a step, and asked a person about it. A new worker took over after each answer, and each paid for a new draft and asked again.
The input had a validator that returned `list(set(names))`, a private dict that was built from a set, or a default that held the worker's id. Nothing wrong commits, and the workflow is parked after eight wasted answers.

After the fix of [first-use-fails-a-question](first-use-fails-a-question.md), a tester found two inputs that end in the same way with one worker. One is a shared object with a counter and, before that, a field that each run fills in and sets back to `None` or `null`.
The other is a shared Pydantic model that gains an extra member in each run.

## Cause

The keys of steps [cover the parsed input](workflow-input-default-made-anew.md), and it really is another value in each process. Two parses in one process agree, so a run cannot foresee that.
By reading the code, the same holds for a part that changes only after the question was asked. And a run does not look at its input before it waits for the approval of an effect, which the gateway asks for.
A run does see those two shared inputs change. But it judges only the first part that has changed, and takes a `None` that is filled in, or a model's new member, for a change that happens once.

## Why it is open

Leaving the order of a list, or a shared object's data, out of the fingerprint would reuse a step whose input has changed. That would trade a needless question for a wrong commit.
A fix that is left to try is to record the fingerprint with each question, and to fail with the name of the part when it has changed twice.
That would cover the shared inputs too. One run cannot tell whether the next will add another member, and to fail at the first would bring back first-use-fails-a-question.

Until then, sort such a list, make such objects in the workflow's function, or make the step pure.

## Tests

`TestAnotherWorkerDoesNotAskAgain`, `TestCounterBehindAFilledFieldDoesNotAskAgain` and `TestGrowingModelDoesNotAskAgain` in internal/lab/repro are expected to fail.
