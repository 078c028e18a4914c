# unrehearsed-insert: an insert that would fail is promised beside one that would not

**Fixed.** Found by a model that checked the driver against PostgreSQL's manual and source.

**How it showed.** Of 24 orders with half of a `MATCH FULL` key or an overlong index entry, 7 to 15 were booked.

**Cause.** To save time, a fold rehearsed only the first insert into each table.

**Fix.** A fold rehearses every promised insert, and the last promised update of each row. See [what a promise rests on](../kept-promises.md).

**Test.** `TestAPromiseIsMadeOnlyIfItCanBeApplied` and `TestPromisesOnDrawnSchemas`.

**Cost.** It is in the design entry's table.
