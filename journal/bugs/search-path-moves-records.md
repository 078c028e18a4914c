# A workflow's own search path sent its record to another table

## How it showed

A bufferable statement set `search_path` to `tenant, public`, and the same workflow then added to a record of `stock`. The add went to `tenant.stock`, while every load reads `public.stock`.

## Cause

The session is reset after a workflow and not after each step, and the driver's statements named the table as the configuration does, without its schema.

## Fix

The statements name the schema in which the table was found. The table's fingerprint includes that schema, so a table that is moved is described anew.

## Tests

`pathWithinAnIntent` and `tableChangesSchema` in `TestEdgesOfTheLane`.

## Cost

None.

## The attempt to break it

The statements still named a column's type without its schema. Where the workflow's path had another enum of that name, its write was refused for good.
Types are now named in full, and the fingerprint covers them, so a type that is moved is followed. `typesUnderAnotherPath` in `TestEdgesOfTheLane` failed without that.

## Who found it

A developer found it, while fixing or attacking related code.
