# An outage behind a read function failed a submitted workflow for good

## How it showed

A read function raised a connection reset, its submitted workflow let that error through, and the id could never run again. So did an MCP tool that reads, when it reported an error.

## Cause

Such an error was taken for a bug, so it was not retryable, and the workflow's failure counted as its own.

## Fix

Nothing tells that bug from an outage, so for a submitted workflow the error is retryable. It is also marked `raised`, and the agent adapters go on showing such an error to their model, which may have given bad arguments.
A workflow that catches the error, and fails in its own words, still fails. A direct run is unchanged: its failure is validated, and its id may be run again.

## Tests

`TestASubmissionOutlivesAnOutageBehindAReadFunction` and `TestASubmissionThatCatchesAReadFunctionsErrorMayStillFail` in `internal/node`, and a test of a submitted agent in each of the Python and TypeScript SDKs. The MCP case shares the rule, and has no test of its own.

## Cost

A submitted workflow whose read function has a bug is tried every two seconds, with that error as its reason, until the function is mended or the workflow is cancelled. `Error` has a new field.

## The attempt to break it

A read function that panics, and an error that the workflow wraps or joins with another, were run in Go, and the submission outlived each (`TestASubmissionOutlivesAReadFunctionsOutageHoweverItsErrorTravels`). A read that is made again goes through the same rule, which was only read. MCP and the other SDKs were not tried.

## Who found it

A developer found it, while fixing or attacking related code.
