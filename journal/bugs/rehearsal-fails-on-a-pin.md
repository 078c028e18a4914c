# rehearsal-fails-on-a-pin: a rehearsal fails for good on a pin

**Fixed.** Found by a model that tested the databases from outside.

**How it showed.** A workflow deleted a pinned row, and then had a take refused. The rehearsal behind that refusal met the pin.

**Cause.** As in [pin-parks-another-workflows-statement](pin-parks-another-workflows-statement.md).

**Fix.** The same. See [what a promise rests on](../kept-promises.md).

**Test.** `TestSluicesOwnConstraintsMeanWait`.

**Cost.** None.
