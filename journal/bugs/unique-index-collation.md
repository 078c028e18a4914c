# unique-index-collation: two keys that a unique index takes for equal are both promised

**Fixed.** Found by a model that checked the driver against PostgreSQL's manual and source.

**How it showed.** With an index that ignores case, `PO-17` and `po-17` were both booked.

**Cause.** An index counted as safe if it had the key's columns, however it compared them.

**Fix.** It counts only with a deterministic collation and an operator class that compares as the column does. See [what a promise rests on](../kept-promises.md).

**Test.** `TestAPromiseIsMadeOnlyIfItCanBeApplied`.

**Cost.** `tools check` names such an index, and no put is promised beside it.
