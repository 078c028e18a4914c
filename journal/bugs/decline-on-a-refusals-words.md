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
