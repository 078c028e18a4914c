# printed-sql-leaves-pins-unusable: the printed SQL is incomplete

**Fixed.** Found at 0693ddee by a model that built a shipping back office as a new user would.

**How it showed.** A superuser must run it, and then owns the pins. Sluice's role gets no grant, and the next check fails.

**Cause.** `pgdriver/promisable.go`.

**Fix.** The printed SQL grants the role `SELECT`, `INSERT` and `DELETE` on the pins, also where they exist. Row security on them now rules out late writes only if it applies to the role. See [locking what was read](../locking-what-was-read.md).

**Test.** `TestABoundIsLateOnlyWhileAConstraintKeepsIt`, and the slow story `slow/shop/printed_sql_leaves_pins_unusable.py`.

**Cost.** None.
