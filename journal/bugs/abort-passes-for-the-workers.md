# abort-passes-for-the-workers: an aborted submission could still start again

## How it showed

An abort of a submitted workflow was answered with "aborted", and the workflow could start again, in two cases. A developer suspected the first from reading, and met the second while testing it.

- Its worker had begun it by unary gRPC calls, and the abort came to the same gateway with the same token.
- `sluice abort` listed an attempt, and that attempt ended by itself, as in a deadlock, before the abort arrived.

## Cause

In the first case the gateway found the attempt among its own, and sent the abort under that attempt's grant. So the log took it for the worker's.
In the second the log answered with the outcome that the attempt had already, and the command took that for its own success.

## Fix

A gateway passes an abort on with the grant that it came with. `sluice abort` ends by cancelling the id's submission, if there is one, and fails if that has committed.

## Tests

`TestAnAbortWithoutAGrantFailsASubmissionOnItsOwnGatewayToo` and `TestTheAbortCommandFailsASubmissionWhoseAttemptHasJustEnded`, in `internal/node`.

## Cost

A worker without an SDK must name its grant in its own aborts, as it already had to on any other gateway. `sluice abort` makes one more request.

## The attempt to break it

None of 40 submissions that were aborted while their attempts kept ending started again. A worker that uses unary gRPC calls was not tried.
