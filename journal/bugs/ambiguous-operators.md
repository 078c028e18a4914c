# ambiguous-operators: an extension or a cast made the driver's own queries ambiguous

## How it showed

A tester of the connectors found it. With the extension `intarray`, every call on a record failed with "operator is not unique". With an implicit cast from `oid` to `text`, the lane stopped as soon as a batch had two intents.

## Cause

The queries that describe a table and search the database's code left operators to be resolved among the user's too. The fix of [users-overloads](users-overloads.md) had missed them.

## Fix

One names PostgreSQL's own operator, and the other casts its operand. The test found a third, in the name of a type's schema. The driver's other tests were then run once with that extension and seventeen such casts, and no query of the driver's failed.
Only the driver changes, so the fix applies at every level.

## Tests

`TestEdgesOfTheLane`, in `internal/gateway/driver/pgdriver`.

## Cost

None.

## The attempt to break it

The finder's script now holds. The three runs with an outside writer and faults all had intarray, nine implicit casts to text and a composite column, so they also used the new queries of the canceller and of composite types. No workflow met an ambiguous operator, whereas every call failed on the code before the fix.
