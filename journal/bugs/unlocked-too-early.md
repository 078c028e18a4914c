# unlocked-too-early: a workflow was told that a row was free while another program had it locked

## How it showed

It was found by reading `runWatch` in the PostgreSQL driver, and no user has met it. A workflow that was told so sealed again and was answered `BUSY` again, so the cost was a needless round through the log and the lane.

## Cause

All who wait for a row share one watch, and took its end to mean that the row was free. But a watch also ends when it is abandoned, and may back off for a second after its last probe. A waiter could join it in either of those times.

## Fix

A waiter accepts only a probe that began after it asked, and otherwise starts another watch. A probe that fails for any other reason than a lock still lets its waiters go, so that the lane finds out for itself.

## Tests

`TestLane`, in `internal/gateway/driver/pgdriver`, has the case "an earlier probe does not answer a later waiter".

## Cost

A waiter that joins a watch may cause one more probe.

## Who found it

A reader of the driver's code found it.
