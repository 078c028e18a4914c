# decline-joins-a-moved-balance: a balance that had moved once was joined to a later record

## How it showed

A tester of recent fixes found it. A function declined with "balance 1, invoice paid", though the balance had risen to 101 before the invoice was paid.

## Cause

The fix of [busy-balance-and-a-read-never-end](busy-balance-and-a-read-never-end.md) spared such a balance without looking at records.

## Fix

A record that came after the load has the balance loaded again.

## Tests

`TestADeclineDoesNotJoinABalanceThatHasMovedToALaterCommit` in `internal/gateway`, and the finder's script.

## Cost

One more load, and one more repair on a busy account. If the record is new in each run, the workflow [cannot decline](busy-balance-and-a-new-record-never-decline.md).

## The attempt to break it

A busy balance followed by the same record in each run declines in two runs. With a record that is new in each run, even the run's own write, it now runs 45 times and ends with OVERLOADED (busy-balance-and-a-new-record-never-decline).
