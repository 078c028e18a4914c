# an-orphan-stops-all-bookings: requests behind one prepared transaction stop all prepared promises

**Fixed.** Found at 0693ddee by a model that played situations from other projects' public bug reports.

**How it showed.** Another application leaves a prepared transaction on its own table. Every 3 s one of its requests waits 8 s for one of those rows. Sluice uses neither. After the first two orders, none committed in 90 s.
With `--own`, one of Sluice's bookings with a silent carrier does the same.

**Cause.** In internal/gateway/driver/pgdriver/early/waiters.go, `isOthers` gives each process its own turn, so the turns join up. `waitersSQL` counts a wait for anybody's prepared transaction.

**Fix.** Only a process that waits for one of Sluice's promises gets a turn, and [all turns share an allowance](waiters-stop-all-bookings.md).

**Test.** `TestAllWaitersShareOneAllowanceOfTurns`, `TestNobodyHasATurnForWaitingForAnotherProgram`. The slow story `slow/field/an_orphan_stops_all_bookings.py`.

**Cost.** None.
