# mcp-boolean-property: a field of any type hid every tool from some clients

## How it showed

A Go function's `any` field has the schema `true`. The official TypeScript SDK refused the whole list of tools.

## Cause

Before 2026-07-28, MCP allows only objects as the schemas of properties.

## Fix

The server writes `{}` for `true`, and `{"not": {}}` for `false`.

## Tests

`TestAFieldOfAnyTypeIsOfferedWithAnObjectForItsSchema` in `internal/tools/mcpserver`.

## Cost

None.

## The attempt to break it

`TestFunctionsWithOddSchemasAreListedAndCalled` lists and calls eleven functions with odd schemas, one with `true` and `false` under the name of the handle. Nothing was found. Only the top level of `properties` is rewritten, which is all that MCP restricts.

## Who found it

A reviewer of the operator's tools and the MCP server found it at 1ecd375.
