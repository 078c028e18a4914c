# busy-balance-and-a-new-record-never-decline: a decline on a busy balance and a new record cannot be validated

**Closed** by [the rule for declines](../declines.md), which asks no opaque service again. What follows is from before that.

This bug is open.

## How it showed

A tester of recent fixes found it. A function read a customer, a balance that another program kept changing, and a record whose key or value was new in each run, and raised. It ran 45 times, and ended with `OVERLOADED`.
The fix of [a wrong reason](decline-joins-a-moved-balance.md) caused that, and is kept because that was worse.

## Cause

A record that came after the balance has the balance loaded again. It has always moved, and the next run's record is new again.

## What was tried

Nothing yet. A read that the run's own write answers could be left out, and so could a record that the log shows to be unchanged since the load. Meanwhile, return the reason as a result.

## Tests

`TestADeclineOnABusyBalanceAndARecordThatIsNewInEachRunEnds`, in `internal/gateway`, is expected to fail.
