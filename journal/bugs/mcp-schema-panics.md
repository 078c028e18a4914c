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

`TestFunctionsWithOddSchemasAreListedAndCalled` lists and calls eleven functions whose schemas have headers that clash or are malformed, numbers that are out of range, or a reference to themselves. Nothing was found. The original case would have passed if its function had been refused, and now fails then.

## Who found it

A reviewer of the operator's tools and the MCP server found it at 1ecd375.
