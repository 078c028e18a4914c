# mcp-handle-takes-an-arguments-name: the workflow's handle takes the name of a tool's argument

**Fixed.** Found by a model that tested the clients and connectors from outside.

## How it showed

A tool could not be called over `sluice mcp` if its argument `workflow` was declared under a `$ref` or `allOf`, or was used only in its templates. The handle kept that name, and was stripped. That broke N69.

## Cause

`offer` looked only at top-level properties.

## Fix

It looks in every part of the schema that judges the arguments as a whole, as `withHandle` does.
A schema need not list its arguments at all, and a template may pass on all of them. So every tool also takes its handle as `sluice_workflow`, and is then given `workflow`. Where a schema lists no properties, the handle's description says so.

## Rejected

To offer every tool without properties the longer name. Nearly none needs it, and a client that validates by the offered schema would refuse the calls that it makes today.

## Tests

`TestTheHandleLeavesAnArgumentItsName`, and the script internal/lab/repro/scripts/connectors/mcp_handle_takes_an_arguments_name.py.
