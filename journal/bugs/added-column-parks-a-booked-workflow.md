# added-column-parks-a-booked-workflow: a new nullable column parks a booked workflow

**Open.** Found by a model that tried to break the fixes of promises.

Orders have an audit trigger that copies `NEW.*`. During a booking, a migration adds a nullable column to the orders, and then one to the audit table. The carrier answers between the two. The booking stands, and the order and the mail are parked.

**Cause.** `guarded_facts` in pgdriver's `guard.sql` lets any nullable column come, though a trigger can depend on the shape of a row.

**Test.** `admitted/added-column-parks-a-booked-workflow.py` is expected to fail.
