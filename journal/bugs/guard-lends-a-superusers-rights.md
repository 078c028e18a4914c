# guard-lends-a-superusers-rights: a plain role runs code as the superuser

**Fixed.** Found by a model that tried to break the fixes of promises.

A database has `ALTER DEFAULT PRIVILEGES GRANT ALL ON TABLES TO app`, and a superuser installs the guard. The role then puts a trigger on `sluice_guard.kept`, calls `is_kept` at `REPEATABLE READ`, and reads a table that it was denied.
By reading, a role that installed the guard first can also leave a trigger, a rule or a check on that table before a superuser takes it over.

**Cause.** `is_kept` in pgdriver's `guard.sql` is `SECURITY DEFINER`, and inserts into a table whose grants and parts the SQL never resets.

**Fix.** The statement that makes the schema and its table also revokes all that default privileges gave on them. The SQL no longer takes over a guard that a plain role owns, since no list of what that role could have left there would be complete.

**Test.** `admitted/guard-lends-a-superusers-rights.py`, and `TestAMigrationCannotBreakAPromise` for the takeover.

**Cost.** To replace such a guard, an operator must drop its schema while no promise is open. A role that is later granted `TRIGGER` on the table, or `CREATE` on the schema, can still act as their owner.

**The attempt to break it,** by a model that had not written it. With default privileges that grant all on tables, the role had no TRIGGER on the guard's table. The takeover was not tried.
