# plain-role-cannot-break-a-deadlock: with `migrations_drain`, the documented deadlock is never broken

**Open.** Found at 0693ddee by a model that built a shipping back office as a new user would.

**How it showed.** If the web app has its own role, Sluice may not cancel it. Both hang. Only the gateway's log names `pg_signal_backend`. "Privileges" and `tools check` do not.

**Cause.** `cancel_waiter` in `pgdriver/guard.sql` has its installer's rights.

**Test.** The slow story `slow/shop/plain_role_cannot_break_a_deadlock.py`.
