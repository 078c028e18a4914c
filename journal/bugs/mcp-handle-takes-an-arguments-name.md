# mcp-handle-takes-an-arguments-name: the workflow's handle takes the name of a tool's argument

**Open.** Found by a model that tested the clients and connectors from outside.

## How it showed

A tool could not be called over `sluice mcp` if its argument `workflow` was declared under a `$ref` or `allOf`, or was used only in its templates. The handle kept that name, and was stripped.

## Promise

N69.

## Cause

mcpserver/tools.go looks only at top-level properties.

## Tests

The script is internal/lab/repro/scripts/connectors/mcp_handle_takes_an_arguments_name.py.
