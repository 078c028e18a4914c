# A trigger's stale plan refused every workflow on its table

## How it showed

[The outside check](../outside-check.md) ran `ALTER COLUMN TYPE` on a table with a PL/pgSQL trigger. Every later workflow that wrote the table
ended as `REFUSED_AT_COMMIT` with SQLSTATE 42804, although a new session accepted the same write. Reads, effects and rehearsals were refused in the same way.

## Cause

A PostgreSQL session keeps the plans of PL/pgSQL's expressions, and does not invalidate one that uses a record's field when that field's type changes.
Sluice's sessions are long-lived, and it took the error of such an aged plan for the database's refusal.

## Fix

A request's first 42804 refuses nobody. It makes each of the driver's sessions run `DISCARD PLANS` before it is next used, and the request is made once more.
A second 42804 is a refusal. That holds in the lane, and for statements, reads, loads and rehearsals on the pool's connections.
A SQL read that the lane repeats is found stale once, so its workflow runs again. See `plans.go` in `internal/gateway/driver/pgdriver`.

`DISCARD PLANS` does not compile a function again, so since [stale-variable-type](stale-variable-type.md) a session is replaced after a migration. The second try remains for a record whose types differ from call to call.

## Tests

`TestAgedPlansRefuseNobody` has a write and a read in the lane, a read, an effect and a rehearsal. Each failed without the fix, until sessions came to be replaced after a migration. It also checks that a true 42804 is still a refusal.
The first case is `make outside ARGS="--trials trigger"`.

## Cost

A request with a true 42804 is made twice, and each session of that gateway then plans its statements anew. A pooled connection takes one more round trip for that.

## The attempt to break it

New cases were run. A plan that ages by a column's precision alone raises no error: a trigger's `NEW.amount := 1.25` was still rounded after the column was widened, which is fixed with [stale-variable-type](stale-variable-type.md).
A load under a policy, and a function that fills one record from tables of different types, were not refused. The second now shows the fix on its own, in the lane, in a read and in an effect.

## Who found it

The outside checker found it.
