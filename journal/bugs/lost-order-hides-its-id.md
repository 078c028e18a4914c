# lost-order-hides-its-id: no command shows the id that a lost order drew

**Fixed.** Found at b9791818 by a model that tested the core from outside.

**How it showed.** The replay said to move the sequence past all the lost ids, and nothing listed them.

**Cause.** A lost statement was shown with its arguments, and a drawn id is the result of its hold.

**Fix.** `sluice parked --json` shows it under `drew`, and the replay says so.

**Test.** `TestALostStatementShowsTheIDThatItDrew`.

**Cost.** None.
