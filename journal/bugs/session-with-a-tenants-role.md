# session-with-a-tenants-role: a session that takes a tenant's role cannot be a tool

**Open.** Found at 0693ddee by a model that played situations from other projects' public bug reports.

**How it showed.** A session runs `SET LOCAL ROLE` for row security. A reversible call is refused with "permission denied for schema sluice_functions", and its workflow fails for good. An irreversible call stays owed after its workflow has committed.

**Cause.** The role outlasts the session's savepoint. `_store` in sdk/python/src/sluice/_app/keyed.py then writes Sluice's table as the tenant.

**Test.** The slow story `slow/field/session_with_a_tenants_role.py`.
