# unvalidated-foreign-key: a foreign key that is NOT VALID parks a booked workflow

**Fixed.** Found by a model that checked the driver against PostgreSQL's manual and source.

**How it showed.** A take from an old row with no parent was promised, and its second pass failed.

**Cause.** PostgreSQL checks an unchanged key at a row's second update in one transaction. The rehearsal made one update, and the second pass two.

**Fix.** A table with an unvalidated constraint folds no promise, and the stepper rehearses the second pass itself, with its pins in place. See [what a promise rests on](../kept-promises.md).

**Test.** `TestAPromiseIsMadeOnlyIfItCanBeApplied`.

**Cost.** Such tables take the slower path. We first meant to refuse them, but their sound rows must keep working.
