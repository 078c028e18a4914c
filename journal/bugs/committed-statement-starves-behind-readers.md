# committed-statement-starves-behind-readers: a committed SQL statement is not run while bookings keep reading its tables

**Fixed.** Found by a model that tested the fixes of bookings from outside.

Some bookings read Ann's account with SQL, and others her points. A workflow committed an irreversible statement that credits Bob in both tables. It had not run after 50 s and 320 bookings, and nothing was parked.
One table is enough if the carrier takes 7 s (`--slow`).

**Promise.** After a commit every effect appears exactly once, and no workflow starves.

**Cause,** by reading. `admit_writer` in pgdriver's `guard.sql` refuses Sluice's own statement like another program's. The database has one turn in 15 s, which always goes to the table that refuses first. A turn also ends after 5 s, whether or not the open promises have. 0.3.0 runs the statement at once, and so did the guard before it [kept SQL reads](promise-ignores-its-sql-reads.md).

**Fix.** An effect, an undo or a second pass that a promise has refused enters [the guard's wait queue](../kept-promises.md#work-that-is-owed). New promises that would keep the same row or table stay behind it.
At first they did so for one minute in five, so overlapping calls of over a minute still starved the work. Now its turn doubles each time that the promises which outlasted it have ended.

**Test.** `TestNewPromisesStayBehindWorkThatIsOwed`, and `admitted/committed-statement-starves-behind-readers.py`, also with `--slow`.

**Cost.** Those promises pause for about one call, and each entry in the guard takes a look at the queue. Other programs still have only their turn, or `drain_promises`.
A pin or a held unit does not name its promise. So work that meets one gets no longer turn until an operator has resolved the database's earlier parked promises.
