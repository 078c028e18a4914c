# advised-truncate-loses-rows: an error advised a change that lost other programs' rows

## How it showed

A tester of the PostgreSQL driver's fixes found it. The refusal of [waits-for-own-lock](waits-for-own-lock.md) advised making a `TRUNCATE` irreversible.
A workflow that did so counted a table and emptied it while two sessions inserted, and 30 of 602 rows were removed without being counted. With `DELETE` none were.

## Cause

An irreversible statement runs after the commit, so nothing checks the workflow's reads against the rows that come in between. The tool did what its tier says, and the advice was wrong.

## Fix

The error advises only `DELETE` and `REFRESH MATERIALIZED VIEW CONCURRENTLY`, and the documents say why an irreversible `TRUNCATE` is no substitute.

## Tests

`TestEdgesOfTheLane`, in `internal/gateway/driver/pgdriver`.

## Cost

None.
