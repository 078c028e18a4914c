# one-numbered-refusal-never-declines: one answer with a request id can keep a workflow from declining

**Closed** by [the rule for declines](../declines.md), which asks no opaque service again. What follows is from before that.

This bug is open.

## How it showed

A tester of waits found it. A card was refused with "declined (request N)". The workflow held a voucher under a fresh id, read that voucher's credit, and raised.
It made and undid 25 holds, and its caller got `OVERLOADED` in place of its own error. Submitted, it was parked. Nothing was wrong or lost.

A read with a request id does the same, also if it lies beneath a call that is undone for the sake of another answer.

## Cause

Since [decline-on-a-refusals-words](decline-on-a-refusals-words.md) was fixed, all answers but one must come twice in the same words. The later read has other arguments in each run,
so it is always new and always last. That read is therefore the one that is spared, and the refusal differs on every pass.

## What was tried

The rule of commit af53f2b0 did not cure this, and extended it to a later call that succeeds. That rule was undone for [other reasons](decline-on-one-outside-read.md).

There may be no sound fix. The first answer never comes again, so it is known to be true only at its own moment, and the later call is only ever made after that.
To leave out the words that look like ids [hid real changes](repeat-in-place-hides-changes.md). Have such a function return its reason as a result, as the error says.

## Tests

`TestAWorkflowMayDeclineOnARefusalThatHasARequestIDAndALaterAnswerThatIsAlwaysNew`, in `internal/gateway`, is expected to fail.
