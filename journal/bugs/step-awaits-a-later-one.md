# step-awaits-a-later-one: a summary of one draft committed with another draft

## How it showed

A step awaited the result of a step that began after it. In a repair the first was reused at once. That changed what the run had been given, so the second was run anew, and the two no longer agreed. It needed no fault, and showed in all three SDKs.

## Cause

The fix of [stale-step](stale-step.md) reused such a step unless another was being run anew at that moment. It could not see one that had yet to begin, and did not know which results had arrived.

## Fix

Steps that are called together form a group. A step is recorded only if nothing but results of its group arrived during it, and its record holds a digest of those. A later run follows the order in which they ended, and reuses a step only if all before it are reused with the same results.

In TypeScript a group is the steps that are called before any starts. In Go and Python it is those that are called with nothing given to the run in between. Threads and goroutines come at any time, so those SDKs record the group's size, and a recorded step waits up to half a second for the others. That wait decides only what is paid for again.

## Tests

`TestAStepThatWaitedForALaterOneIsRunAgainWithIt` and `TestStepsSideBySideAndTheirJoinArePaidForOnce` in client, the last three tests of sdk/python/tests/test_steps.py, and the last two of sdk/typescript/test/durable.test.ts.

## Cost

A step during which an earlier or a later step ends is paid for again unless it is pure, as when two chains of steps run side by side. A group takes one more record in Go and Python. Steps on goroutines or threads side by side are now paid for once, and so are those of a group that had ended when their worker died.

## The attempt to break it

Read in all three SDKs, for a member of a group that is new, changed or lost, and for a pure one. The Go tests were run under `-race`. Nothing was found.

## Who found it

A developer found it, while fixing or attacking related code.
