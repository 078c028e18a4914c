# printed-sql-leaves-pins-unusable: the printed SQL is incomplete

**Open.** Found at 0693ddee by a model that built a shipping back office as a new user would.

**How it showed.** A superuser must run it, and then owns the pins. Sluice's role gets no grant, and the next check fails.

**Cause.** `pgdriver/promisable.go`.

**Test.** The slow story `slow/shop/printed_sql_leaves_pins_unusable.py`.
