# mcp-says-start-over: MCP told a model to start over with an id that had committed

## How it showed

`begin` with an id that an SDK had committed with an input answered `aborted`, and advised beginning it again.

## Cause

The cluster refused the attempt as `ID_REUSED`, and every error was reported as an abort.

## Fix

The rule of [mcp-aborted-then-commits](mcp-aborted-then-commits.md) covers `begin` too, so it says `committed`. An id that is taken by other work, and has not committed,
is reported as that.

## Tests

`TestMcpSaysStartOver` in `internal/lab/repro`.

## Cost

None beyond that rule's.

## The attempt to break it

`begin` was run with the ids of cancelled submissions, which no attempt can ever commit (`TestAModelIsNotToldToStartOverWithAnIDThatHasFailedForGood`). The model is told to use another id.
Reading found that a commit counted as waiting for a moment after its answer, so that a `begin` of its id could have been told `waiting`. It now stops counting first. No test forces that moment.

## Who found it

A reviewer of the SDKs found it at 1ecd375.
