# decimal-credit-is-refused-within-its-column: a credit with no bound was refused as out of bounds

**Fixed.** Found by a model that tested the core from outside.

**How it showed.** A `numeric(30,12)` balance held 9,223,000. A credit of 500 with no `max` was refused, and the workflow committed on that no.

**Cause.** An add counts units in 64 bits, and the gateway reported their overflow as a refusal.

**Fix.** The call fails with an error that names the limit, as for a value that is past it already. What replicas decide has not changed.

**Test.** `TestAnAddPastWhatItsUnitsCountFailsAndIsNoRefusal`.

**Cost.** None.
