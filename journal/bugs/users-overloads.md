# users-overloads: the driver's statements ran a user's own operator, cast or function

## How it showed

A database had its own `=` for two values of `varchar`, which ignored case. The load of the record `a` returned the row `A`, and a put overwrote that row. A user's `to_json(varchar)` changed a record's value.
A cast or a `+` of the user's on a [plain table](postgres-backlog.md) set a session's tenant, and the next workflow was applied under it.

## Cause

PostgreSQL prefers an operator or a function that matches its arguments exactly to its own more general one. No table records that such a thing exists, so the table still counted as plain.

## Fix

The driver names `pg_catalog` for the comparison of keys and for `to_json`. A cast cannot be named so. No table is plain while the database has a cast between PostgreSQL's own types, or an overload of
another operator or function that the statements use, and the tables' fingerprints include that.

## Tests

`TestAUsersOverloadDoesNotChangeARecord`, and two cases of `TestATableThatStopsBeingPlain`, in `internal/gateway/driver/pgdriver`.

## Cost

Three more looks at the catalog for each table of a transaction. In a database with such an overload, every workflow pays for the reset of its session.

## The attempt to break it

A tester installed every contributed extension, and found [ambiguous-operators](ambiguous-operators.md).

## Who found it

A developer found it, while fixing or attacking related code.
