# array-nulls: with array_nulls off, a promise waits until it aborts

**Fixed.** Found by a model that checked the driver against PostgreSQL's manual and source.

**How it showed.** A take from a table with a foreign key of type text aborted after `retry_timeout`.

**Cause.** The driver's arrays spell a null as `NULL`, which that setting makes a string.

**Fix.** The driver's sessions turn the setting on. See [what a promise rests on](../kept-promises.md).

**Test.** `TestAPromiseIsMadeOnlyIfItCanBeApplied`.

**Cost.** The user's statements and triggers see it on too.
