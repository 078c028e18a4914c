# A step or a pause inside a step got another's result

## How it showed

A step called `step(new_id)`, and the workflow called it again later. After a repair both had the same id. With a pause in a step, a person's no was replaced by the earlier yes.

## Cause

Occurrences are counted for the whole run, and a step that was reused did not advance the counts of what it contained.

## Fix

A step is not recorded if another began inside it, or if the run paused during it. Python and TypeScript find the enclosing step by a context variable. Go uses the step's context, or the stack if the closure used the workflow's.
The stack also names the goroutine that started this one. What Go cannot see is a pure step inside a pure one that is given the workflow's context through a pool, which looks exactly like a step beside the outer one. A later pure step with the same name and input may then get its result, as being pure allows. `PureStep` says to pass the step's context on.

## Tests

`repro.TestNestedStep`, `client.TestReuseBugAStepIsNotGivenTheResultOfOneInsideAnother`, `TestReuseBugAPauseInAStepIsNotGivenAnEarlierAnswer`, and the scenario `a-step-inside-a-step`.

## Cost

The outer step's own code runs in every run. Its inner steps are still reused.

## The attempt to break it

A pure step on a new goroutine, with the workflow's context, gave its id to a later step when it was run. An outer step that is not pure is now never recorded then, and a pure one is found through the goroutine that started the inner one. `TestAStepInsideAnotherIsSeenOnAGoroutineOfItsOwn` shows both.

## Who found it

A reviewer of the SDKs found it at 1ecd375.
