# mcp-cancel-hits-another: one client's cancellation aborted another's workflow

## How it showed

Two clients of the 2026-07-28 revision shared a token. One gave a call up, and the other's call with the same JSON-RPC id was cancelled, which aborted its workflow.

## Cause

That revision has no sessions, so all its clients counted as one.

## Fix

A cancellation with no session is ignored. Such a client cancels its own request by hanging up.

## Tests

`TestAClientThatGivesUpDoesNotAbortAnotherClientsWorkflow` in `internal/tools/mcpserver`.

## Cost

None.

## The attempt to break it

It was read, and not run with new cases. A cancellation can now reach only a request of its own session. The original case is unchanged.

## Who found it

A reviewer of the operator's tools and the MCP server found it at 1ecd375.
