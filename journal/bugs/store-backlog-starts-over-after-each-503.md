# store-backlog-starts-over-after-each-503: a store's backlog starts over after each 503

**Fixed.** Found by a model that tested the clients and connectors from outside.

## How it showed

A store behind a limit of 2 requests a second, which answers 503 as nginx's `limit_req` does, was owed 300 writes of one record. It stuck at 33 while requests were still taken, and nothing was parked. Before 74353033 it stuck at 129.

## Promise

D11 and B11.

## Cause

relay/failing.go hands the job back after each failure, and `storeBatch` kept its progress only in a local variable. So each grant resent writes that were applied, and the request after the 409 drew the next 503. `withinRate` shrank requests to one write.

## Fix

A job that is handed back names its last applied write, in `Failing.Stored`, and its next relay goes on from there. Progress also forgives the job's failures, so its next request is a whole batch, and its `retry_for` starts again.
That replaces the doubling of a request after one that was taken, which such a store always answered with a 503.

| option, on paper | why not |
| --- | --- |
| keep a job in its relay while it makes progress | it must go back in an outage, which a store with a slow enough limit looks like |
| forgive all failures | the next request would be the whole backlog again, which may cost a time-out for each batch |

**Cost.** The mark needs level 5. A store that takes only a few writes at once gets up to seven larger requests before each that it takes.

## Tests

`TestABacklogThatIsHandedBackGoesOnWhereItStopped`, and the script `connectors/store_backlog_starts_over_after_each_503.py`.
