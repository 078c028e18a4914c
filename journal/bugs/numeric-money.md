# numeric-money: any add to a `numeric(14,2)` is "out of bounds"

**Fixed.** Found by a model that used Sluice as a shipper would.

A check, a debit and a credit of 10 on a balance of 100.00 were all refused, and `tools check` found no mistake.

**Cause.** 100.00 is no integer, and that had the same answer as a bound.

**Fix.** `tools check` names a column that can hold no integer. A call that finds none fails with its own words, and is validated as a read.

**Test.** `TestAnAddToAFractionIsAnErrorAndNoRefusal` and `TestCheckNamesAColumnOrARoleThatAToolCannotUse`.

**Cost.** A program that caught the refusal now gets an error.

**The attempt to break it,** by a model that had not written it. A take from a numeric of 10.50 failed with its own words.
