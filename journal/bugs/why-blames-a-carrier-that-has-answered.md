# why-blames-a-carrier-that-has-answered: `sluice why` blames a carrier that has answered

**Fixed.** Found at 0693ddee by a model that built a shipping back office as a new user would.

**How it showed.** Forty seconds after the yes it shows only "verdict of carrier". The real wait is a row lock. runbooks.md says that it may show the other program.

**Cause.** One fixed label in `internal/txn/intent.go`.

**Fix.** From level 7 a promise stores why its second pass was last busy, and `sluice why` shows that. The reason names the process that a rehearsal has waited for.

**Test.** `TestAWorkflowSaysWhichProcessItsLateWriteWaitsFor`. The slow story `slow/shop/why_blames_a_carrier_that_has_answered.py`.

**Cost.** A line of text in the row of a promise that waits.
