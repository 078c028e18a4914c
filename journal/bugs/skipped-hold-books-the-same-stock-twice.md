# skipped-hold-books-the-same-stock-twice: a trigger skips the hold, and the same stock is booked twice

**Fixed.** Found by a model that checked the cluster against its clients' record.

**How it showed.** A trigger skipped updates that left `qty` as it was. Two workflows were each promised 8 of 10.

**Cause.** Nothing checked that `held` had risen.

**Fix.** The stepper reads `held` before and after the pins are made, and again in a rehearsal of the second pass. Any other number refuses the promise. A table with triggers never folds a promise. See [what a promise rests on](../kept-promises.md).

**Test.** `TestAPromiseIsMadeOnlyIfItCanBeApplied`.

**Cost.** A stepwise promise that holds units is rehearsed twice, so its inserts skip two numbers of a sequence.
