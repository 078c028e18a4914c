# role-without-pg-control-system-never-commits: a role with the documented privileges commits nothing beside a healthy standby

**Fixed.** Found by a model that tried to break the fixes of lost commits.

A server has revoked `pg_control_system()` from `PUBLIC`, and the `url` lists it and its healthy synchronous standby. `tools check` finds no mistake. The first commit is on both servers, and is never confirmed.

**Cause.** `receivedSQL` in `pgdriver/standbys.go` calls that function, and `askHost` drops the error and takes even the primary for unknown. `identify` tolerates the same error.

**Fix.** A host is asked for its system identifier only if the primary has told its own. Otherwise the primary has a mark, and that shows whom a standby follows.

**Test.** The script `databases/role_without_pg_control_system_never_commits.py`.

**Cost.** With neither an identifier nor a mark, a listed standby is taken to follow the primary.

**The attempt to break it,** by a model that had not written it. Commits and a plain failover worked with that role. A failover after a restart that the standby had missed did not: restart-makes-a-standby-a-rival.
