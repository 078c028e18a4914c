# mcp-schema-panics: one function's schema stopped `sluice mcp`

## How it showed

A function had `x-mcp-header` on an optional parameter, or a bound of `1e400`. The server panicked for every client.

## Cause

The MCP library panics on a schema that it dislikes, and the cluster accepts more than it does.

## Fix

The server recovers, and offers that tool with a schema that has only the handle, and with its real schema in the description. The gateway checks the arguments as always.

## Tests

`TestOneFunctionsSchemaDoesNotStopTheServer` in `internal/tools/mcpserver`, which now also calls the tool and commits.

## Cost

None.

## The attempt to break it

It was read, and not run with new cases. Nothing was found, and the test is stricter than it was.
