# added-column-parks-a-booked-workflow: a new nullable column parks a booked workflow

**Fixed.** Found by a model that tried to break the fixes of promises.

Orders have an audit trigger that copies `NEW.*`. During a booking, a migration adds a nullable column to the orders, and then one to the audit table. The carrier answers between the two. The booking stands, and the order and the mail are parked.

**Cause.** `guarded_facts` in pgdriver's `guard.sql` lets any nullable column come, though a trigger can depend on the shape of a row.

**Fix.** A column may come during a promise only if it has no default, and the guarded objects include no function, rule or policy of the user's, and no expression on a whole row.

**Test.** `TestAMigrationCannotBreakAPromise`, which had asserted that the column is let through, and `admitted/added-column-parks-a-booked-workflow.py`.

**Cost.** Where any guarded table has a trigger, every new column of a guarded table needs a drain.

**The attempt to break it,** by a model that had not written it. During a booking with a read-back, added nullable columns named like Sluice's aliases, and one that made its SQL read ambiguous: it committed. A column with a default was refused.
