# plain-role-cannot-break-a-deadlock: with `migrations_drain`, the documented deadlock is never broken

**Fixed.** Found at 0693ddee by a model that built a shipping back office as a new user would.

**How it showed.** If the web app has its own role, Sluice may not cancel it. Both hang. Only the gateway's log names `pg_signal_backend`. "Privileges" and `tools check` do not.

**Cause.** `cancel_waiter` in `pgdriver/guard.sql` has its installer's rights.

**Fix.** No role can cancel another's statement without `pg_signal_backend`, and the promise cannot give way. So `sluice tools check` asks for that right, which may now be the login's or the installer's. Without it the locks are kept, and `sluice why` gives the statement that ends the wait.

**Test.** `TestAStalledApplyFollowsItsRealBlockers`. The slow story `slow/shop/plain_role_cannot_break_a_deadlock.py`.

**Cost.** A grant.
