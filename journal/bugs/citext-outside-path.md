# A row with a citext key read as absent

## How it showed

With the extension in a schema outside the search path, the row `Ada@example.com` was not found under `ada@example.com`.

## Cause

The driver wrote a bare `=`, which then compares the two as text.

## Fix

It names the operator of the type's own schema. Every other type that a key may have is compared by an operator of `pg_catalog`.

## Tests

`TestPGEdgeCitextKeyOutsideTheSearchPath`, and `TestEdgesOfTheLane`, which also writes the row.

## Cost

None.

## The attempt to break it

A domain over `citext`, composite keys and the probes for locks were read, and all use the qualified operator. The test only lost its mark. Nothing was found.
The three were later run together, and held (`TestVariantsOfTablesAndKeys`).

## Who found it

A reviewer of delivery found it at 1ecd375.
