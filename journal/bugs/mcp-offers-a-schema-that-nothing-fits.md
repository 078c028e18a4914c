# mcp-offers-a-schema-that-nothing-fits: the schema that `sluice mcp` offers refuses a sound call

**Fixed.** Found by a model that tested the clients and connectors from outside.

## How it showed

The offered schema refused a sound call if the tool's own had `patternProperties`, a percent-encoded `$ref`, an anchor, a `$ref` into a list, or a recursive definition with `minProperties`. That broke N70.

## Cause

`admit` made room for the handle by editing definitions in place, which nested values share. It ignored `patternProperties`, and `follow` knew only plain paths through objects.

## Fix

The parts that judge the arguments as a whole get their own copies of the definitions, and only those are edited. `follow` takes JSON Pointers, anchors and ids. A pattern that matches the handle's name also admits a handle.

## Cost

A definition that the root refers to is offered twice. The copies stay under `$ref`, and are not inlined, since some clients refuse `allOf` at the top of a schema.

## Tests

`TestAnOfferedSchemaTakesTheHandleAndNothingElseThatIsNew`, and the script internal/lab/repro/scripts/connectors/mcp_offers_a_schema_that_nothing_fits.py.
