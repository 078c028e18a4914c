# retry-after-an-mcp-proxys-error: an operator could retry an MCP call while the server behind a proxy was at work on it

## How it showed

A tester found it while attacking the fix of [retry-after-a-cut-connection](retry-after-a-cut-connection.md), which had left this gap. A stand-in for a proxy answered with HTTP 200 and the JSON-RPC error -32001 or -32603,
and the tool went on for 6 s of its 8 s time-out. The call was parked at once. An operator found nothing and retried it, and the effect was made twice.

## Cause

`noteUnanswered` in `internal/gateway/relay/running.go` took every error from an MCP server as proof that the call was over.

## Fix

From protocol level 3, only an error that a worker's function has raised proves that. A result with `isError` proves no more than a JSON-RPC error does, since a proxy can report its own time-out in either way.

## Tests

`TestOnlyAFunctionsErrorShowsThatItsCallIsOver` in the relay, and the finder's script.

## Cost

An MCP call that is in doubt because of an error is listed up to 10 s later, and cannot be retried or given up until its `timeout` has passed. An error that shows a declared refusal is not affected.

## The attempt to break it

A tester ran the finder's script again at 2ef48f07, and it passed. With a time-out of 26 s, calls that were answered with JSON-RPC errors or an `isError` result were each made once,
also with an added home, a killed gateway, a restart of every process and a restore.
