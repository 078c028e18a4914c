# A decline could join a refusal's words to an answer from another time

## How it showed

The developer who fixed [decline-on-a-buried-read](decline-on-a-buried-read.md) found it by reading, and then ran it. A refund was refused with "not paid", and the workflow read "not shipped".
Another program shipped, and only then marked the invoice as paid. The check of the decline had the refund refused with "paid", and accepted the next run's decline on "paid, and not shipped".

## Cause

The check compared a refused reversible call only by its being refused, since its words may hold a request id. But a workflow may act on those words.

## Fix

From level 3 a refusal must come twice in the same words, as a read must (`gateway/recheck.go`). The one answer that came after all the others, and before their second pass, may still differ.

## Tests

`TestADeclineDoesNotJoinARefusalsWordsToAnAnswerFromAnotherTime`, `TestADeclineDoesNotRestOnWordsThatALaterPassFindsChanged` and `TestAWorkflowMayDeclineOnOneRefusalThatHasARequestID` in `internal/gateway`.

## Cost

A decline on one refusal with a request id may take another pass, and cannot be validated if [a later read or refusal is new in each run](one-numbered-refusal-never-declines.md). One on two such refusals can no longer be validated, and [ends with `OVERLOADED`](numbered-reads-never-decline.md).
That error says to return the reason as a result, which `TestAWorkflowMayReturnItsReasonAfterTwoRefusalsThatHaveRequestIDs` does.

## The attempt to break it

Random workflows declined on refusals whose words or bodies held a version that another program kept raising, with and without request ids, and under kills of gateways and leaders. No accepted decline rested on words that were out of step with its other answers.

A tester put changing values in the words of refusals, in runs of 3,325 random declines, and none joined answers from different times. But since this fix, one refusal with a request id cannot be validated if a later read or refused call has a fresh id (one-numbered-refusal-never-declines).
