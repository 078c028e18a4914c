# guard-refuses-every-write-without-execute: the guard stops another program's writes with no promise open

**Fixed.** Found by a model that tried to break the fixes of promises.

A database has `ALTER DEFAULT PRIVILEGES REVOKE EXECUTE ON FUNCTIONS FROM PUBLIC`. Once the guard is installed, another program's update of a collection's table fails with "permission denied for function is_kept". `tools check` is content.

**Cause.** The triggers of `KeptTable.Statements` call `is_kept` as the writer, and pgdriver's `guard.sql` relies on the default grant.

**Fix.** The guard's SQL grants `EXECUTE` on its functions to every role.

**Test.** `admitted/guard-refuses-every-write-without-execute.py`.

**Cost.** None. `tools check` does not notice if that grant is later revoked.

**The attempt to break it,** by a model that had not written it. With EXECUTE revoked by default, another role updated an unpromised row while a promise was open.
