# pins-on-18: the pins' SQL fails on PostgreSQL 18

**Fixed.** Found by a model that checked the driver against PostgreSQL's manual and source.

**How it showed.** It failed for a `PERIOD` key and for a nondeterministic collation. A `NOT ENFORCED` key got an enforced pin, so a legal insert waited for promises that did not exist.

**Cause.** The pins copied none of those properties, and a pin's own failed insert was taken for another promise's.

**Fix.** A pin copies its collation. An unenforced key gets none, and a `PERIOD` key rules out puts. A pin that cannot be made refuses its promise. See [what a promise rests on](../kept-promises.md).

**Test.** `TestAPromiseIsMadeOnlyIfItCanBeApplied` for the collation, and the script of this name on PostgreSQL 18.

**Cost.** None.
