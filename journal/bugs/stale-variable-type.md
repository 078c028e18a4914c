# stale-variable-type: a function's `%TYPE` variable kept its column's old type

## How it showed

A SQL tool calls a PL/pgSQL function with a variable of type `prices.amount%TYPE`. The column was widened from `numeric(10, 0)` to `numeric(10, 2)`, and 1.25 was still
stored as 1.00, with no error. A trigger's assignment to `NEW.amount` was rounded in the same way, a read returned the rounded value, and a variable that had been too short went on refusing valid calls.

## Cause

A PostgreSQL session compiles a function once, and resolves `%TYPE` then. Any long-lived client meets this, and Sluice's sessions are long-lived. No error shows
it, so the fix of [stale-trigger-plan](stale-trigger-plan.md) did not apply.

## Fix

A session notes a version of the user's columns, types, functions and schemas when it is opened, and is replaced once that has changed. The version is compared before the session runs the user's code, and again before it
commits what that code wrote, so a migration that commits meanwhile has the transaction made again in a new session. See `types.go` in `internal/gateway/driver/pgdriver`.

A statement may itself make a table, and would then age every session. So a request replaces at most two. Its third session was opened for it, and does what any program's new session would.

## Tests

`TestAFunctionsVariableFollowsItsColumnsType` has the original case, in the lane and outside it. It also has a trigger, a rehearsal, a read, tables that change names, a column that is made anew, and a change in the middle of a transaction.

## Cost

One more round trip for each request on the pool, except for a load that cannot run the user's code. The lane has no new round trip, and nothing new for workflows on plain tables.
In a database with a procedural function, each check reads the catalog's rows for the user's columns, so its time grows with the schema. On a crowded machine it was not measurable with a few tables, and took 1 ms with 100 tables of ten columns and 12 ms with 1,000.
A read makes one check, and an effect or a transaction of the lane makes two. Each migration there makes the gateways connect anew, and a statement that makes or alters a table runs three times, of which two are rolled back.

## The attempt to break it

A tester ran 309 migrations under load, which held, and found [stale-enum-label](stale-enum-label.md).

## Who found it

A developer found it, while fixing or attacking related code.
