# stale-enum-label: a function went on storing an enum's renamed value

## How it showed

A tester of the connectors found it. A migration renamed an enum's value `pro` and added that name anew. A PL/pgSQL function that inserted `'pro'` went on storing the renamed value, and its workflows committed.

## Cause

The session's plan held the old label's OID. Sessions are [replaced when a type changes](stale-variable-type.md), but these commands change only `pg_enum`, which the check did not read.

## Fix

The check reads `pg_enum` too. Only the driver changes, so the fix applies at every level.

## Tests

`TestEdgesOfTheLane`, in `internal/gateway/driver/pgdriver`.

## Cost

The check grows with the number of labels, in a database that has a function in a procedural language.

## The attempt to break it

The finder's script now holds. A label was also renamed and added anew three times between workflows that used it in PL/pgSQL through a read, a bufferable statement and an irreversible one. Each used the current label. No label was changed while a statement ran.
