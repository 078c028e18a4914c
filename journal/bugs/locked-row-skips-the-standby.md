# locked-row-skips-the-standby: a commit that has waited for another program's row lock is confirmed before the listed standby has it

**Fixed.** Found at 0693ddee by a model that tested the lane under load.

**How it showed.** A commit that has waited for another program's row lock is confirmed before the listed standby has it. A failover then loses it. The ledger has the charge, and the inventory lacks the stock. Sluice then stops the inventory. The workflow must fold, with no time default or audit trigger. With 30 ms of lag and a busy row, 2 of 6 plain failovers stopped the lane.

**Cause.** Each session kept the log's end from its last commit. The fold committed in a waiter's session, and the lane then waited for the end that its own session had kept from the batch before.

**Fix.** No session keeps a position. A commit gives its own (`pgdriver/position.go`), and `awaitStandbys` takes nothing else. The lane's verdicts are inside a function that waits first. See [evidence of a commit](../evidence-of-a-commit.md).

**Test.** `TestNoPathConfirmsWhatAFailoverTakesBack` takes 13 paths beside a standby whose stream it holds, and then promotes that. Both of its waiters fail without the fix. The slow story `slow/lane/locked_row_skips_the_standby.py`.

**Cost.** None for a batch. Whoever vouches for a prepared transaction makes one more commit.

**The attempt to break it,** by a model that had not written it. Up to 24 callers made single and joint commits, bookings and statements in two databases, each with an asynchronous standby that lagged. Other programs locked their rows, gateways were killed, and 29 failovers each followed a stall of the stream, on PostgreSQL 15 and 18. Of 6,499 confirmed orders none was lost or half made, and none that began during a stall was confirmed before its end. 0693ddee lost none either in 17 failovers of that load, so only the story shows this bug.
