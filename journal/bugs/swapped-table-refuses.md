# swapped-table-refuses: a table that a migration was replacing was taken to be missing

## How it showed

A tester of the connectors found it. While migrations kept replacing a table, each in one transaction, a few workflows failed for good with "there is no table", although there always was one.

## Cause

The description looks in the statement's snapshot for the table that `to_regclass` names, and that function does not go by the snapshot. The two could be from either side of the swap, and then no row came.

## Fix

A table is missing only if `to_regclass` alone says so. Otherwise it is described again, and after three tries the request fails for the moment, and is retried. Only the driver changes, so the fix applies at every level.

## Tests

`TestEdgesOfTheLane`, in `internal/gateway/driver/pgdriver`, in which a function stands in for `to_regclass` and plays the race.

## Cost

One more round trip to find that a table is missing.

## The attempt to break it

The finder's script now holds. A table was also replaced 437 times by renaming and 453 times by moving it between schemas, under six clients that added, read and wrote back, deleted absent rows and ran statements. All 3,899 workflows committed, and the counter was exact.
