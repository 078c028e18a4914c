# renamed-attribute-fails-add: an add failed over a member that the workflow never sent

## How it showed

A tester of the PostgreSQL driver's fixes found it. A workflow checked a row, a migration renamed an attribute of a composite column's type, and the workflow's add to another column then failed for good.

## Cause

The [check of members](composite-member-dropped.md) was given the whole record after the add, and so judged the attempt's old copy of that column by the new type. An add does not read its record exactly, so nothing repaired the run.

## Fix

At the call, an add is not judged by a column whose old copy does not fit the type. The lane still checks the row that it really writes. Only the driver changes, so the fix applies at every level.

## Tests

`TestEdgesOfTheLane`, in `internal/gateway/driver/pgdriver`.

## Cost

None.
