# why-blames-a-carrier-that-has-answered: `sluice why` blames a carrier that has answered

**Open.** Found at 0693ddee by a model that built a shipping back office as a new user would.

**How it showed.** Forty seconds after the yes it shows only "verdict of carrier". The real wait is a row lock. runbooks.md says that it may show the other program.

**Cause.** One fixed label in `internal/txn/intent.go`.

**Test.** The slow story `slow/shop/why_blames_a_carrier_that_has_answered.py`.
