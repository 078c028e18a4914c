# stale-variable-type: a function's `%TYPE` variable keeps its column's old type

**Open.** It is a wrong value, with no error.

## How it showed

A SQL tool calls a PL/pgSQL function with a variable of type `prices.amount%TYPE`. The column is widened from `numeric(10, 0)` to `numeric(10, 2)`, and 1.25 is still
stored as 1.00. The same change beneath a trigger on a collection's table did not show it.

## Cause

A PostgreSQL session compiles a function once, and resolves `%TYPE` then. Any long-lived client meets this, and Sluice's pooled sessions are long-lived. No error shows
it, so the fix of [stale-trigger-plan](stale-trigger-plan.md) does not apply.

## Fix

None has been tried. The driver could replace its sessions whenever any column's type has changed. Until then, replace the function in the same migration, or restart the
gateways after it.

## Tests

`TestAFunctionsVariableFollowsItsColumnsType` in `internal/gateway/driver/pgdriver`, which is expected to fail.

## Cost

None.
