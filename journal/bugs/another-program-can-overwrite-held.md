# another-program-can-overwrite-held: any program can overwrite `held`

**Fixed.** Found at 0693ddee by a model that built a shipping back office as a new user would.

**How it showed.** A web app that saves every column writes back a stale 0, and sells the held unit. The booking and the order row stand, and the workflow is parked. A stale 1 blocks the unit, and `submissions show` blames a lock.
services.md promises the error 23514. sqlalchemy.md says to put `held` in the model.

**Cause.** Nothing in `pgdriver/promisable.go` or `guard.sql` guards updates of that column.

**Fix.** A trigger sets the column to the sum of the row's pins whenever a statement that does not name the pins changes it. The table's check then refuses a sale of held units. See [locking what was read](../locking-what-was-read.md).

**Test.** `TestABoundIsLateOnlyWhileAConstraintKeepsIt`, and the slow story `slow/shop/another_program_can_overwrite_held.py`.

**Cost.** Each update of the table locks its row first, as with any `BEFORE` trigger. To drop the column or change its type, drop the trigger.
