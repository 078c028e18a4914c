# mcp-offers-a-schema-that-nothing-fits: the schema that `sluice mcp` offers refuses a sound call

**Open.** Found by a model that tested the clients and connectors from outside.

## How it showed

The offered schema refused a sound call if the tool's own had `patternProperties`, a percent-encoded `$ref`, an anchor, a `$ref` into a list, or a recursive definition with `minProperties`.

## Promise

N70.

## Cause

In mcpserver/schema.go, `admit` ignores `patternProperties` and edits shared definitions in place, and `follow` knows only plain paths through objects.

## Tests

The script is internal/lab/repro/scripts/connectors/mcp_offers_a_schema_that_nothing_fits.py.
