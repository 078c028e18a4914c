# unvalidated-not-null: NOT NULL NOT VALID parks a booked workflow

**Fixed.** Found by a model that checked the driver against PostgreSQL's manual and source.

**How it showed.** On PostgreSQL 18, a credit to an old row that had a null in another column was promised, and then refused.

**Cause.** A fold rehearsed an update only by a probe, which takes the other columns for sound.

**Fix.** As in [unvalidated-foreign-key](unvalidated-foreign-key.md). Folds also make their promised updates for real, and roll them back. See [what a promise rests on](../kept-promises.md).

**Test.** The script of this name, which needs PostgreSQL 18.

**Cost.** Such tables take the slower path.
