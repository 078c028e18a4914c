# store-backlog-starts-over-after-each-503: a store's backlog starts over after each 503

**Open.** Found by a model that tested the clients and connectors from outside.

## How it showed

A store behind a limit of 2 requests a second, which answers 503 as nginx's `limit_req` does, was owed 300 writes of one record. It stuck at 33 while requests were still taken, and nothing was parked. Before 74353033 it stuck at 129.

## Promise

D11 and B11.

## Cause

By reading: relay/failing.go hands the job back after each failure, and `storeBatch` keeps its progress only in a local variable. So each grant resends writes that were applied, and the request after the 409 draws the next 503. `withinRate` shrinks requests to one write.

## Tests

The script is internal/lab/repro/scripts/connectors/store_backlog_starts_over_after_each_503.py.
