# session-with-a-tenants-role: a session that takes a tenant's role cannot be a tool

**Fixed.** Found at 0693ddee by a model that played situations from other projects' public bug reports.

**How it showed.** A session runs `SET LOCAL ROLE` for row security. A reversible call is refused with "permission denied for schema sluice_functions", and its workflow fails for good. An irreversible call stays owed after its workflow has committed.

**Cause.** The role outlasts the session's savepoint. `_store` in sdk/python/src/sluice/_app/keyed.py then writes Sluice's table as the tenant.

**Fix.** The connection's settings are read before the call, and are set back before Sluice's own statements and before each later transaction of the session. An engine's `begin` listeners run for the session's transactions, and no longer for Sluice's.

**Test.** `test_an_owed_call_may_take_a_role` in `sdk/python/tests/session_faults.py`, and `sdk/python/tests/session_twins.py`, which runs 400 random functions both ways. The slow story is `slow/field/session_with_a_tenants_role.py`.

**Cost.** One reading of `pg_settings` for each call.
