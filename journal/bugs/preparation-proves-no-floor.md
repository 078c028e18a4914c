# preparation-proves-no-floor: a promise is prepared on a server that has lost commits

**Fixed.** Found by a model that read the code.

**How it showed.** In the driver, a server that lacked a confirmed commit prepared a promise's early writes. After a failover between the first pass and the preparation,
a booking could so have rested on a pallet that a lost commit had taken, and the promise's locks would have kept that commit from being replayed.

**Cause.** The preparation runs beside the lane, and was the only write that did not check its database's floor.

**Fix.** The relay asks the log for the floor and the bar, as it does for a statement, and the transaction proves that floor first. So does a relay that finds the promise prepared. That costs a promise one request to the leader.

**Test.** `TestAPreparationNeedsItsDatabasesFloor`, and "a server that lacks a confirmed commit" in `TestEarlyWrites`.
The slow story `slow/bookings/preparation_proves_no_floor.py` times a real failover into that gap. At 0693ddee it booked a sold seat, and it now passes.
