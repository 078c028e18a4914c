# another-program-can-overwrite-held: any program can overwrite `held`

**Open.** Found at 0693ddee by a model that built a shipping back office as a new user would.

**How it showed.** A web app that saves every column writes back a stale 0, and sells the held unit. The booking and the order row stand, and the workflow is parked. A stale 1 blocks the unit, and `submissions show` blames a lock.
services.md promises the error 23514. sqlalchemy.md says to put `held` in the model.

**Cause.** Nothing in `pgdriver/promisable.go` or `guard.sql` guards updates of that column.

**Test.** The slow story `slow/shop/another_program_can_overwrite_held.py`.
