# A refresh falls behind the reads of earlier runs

## How it showed

**Open.** Seed 4097819543333 of the simulator failed with "is repaired in vain". The log kept finding an attempt's opaque reads stale, though in its last runs nobody else touched the ledger, and the attempt aborted with `OVERLOADED`. Nothing is lost or answered wrongly. The seed now passes by chance.

## Cause

The gateway moves an attempt's opaque reads forward with one query each, one after another (`refreshOpaqueReads`). It includes the reads of all earlier runs, and a read with a fresh request id is a new one in each run.
The plan's `record_memory` is 100 ms. In the trace's last runs a refresh takes longer than that, so the log forgets the positions of the reads that still matter. To repeat them, the gateway undoes the run's later credit, and the next run adds more reads.
We did not establish why the attempt's first runs were stale.

## Fix

None was tried. The refresh could ask for all reads at once, or drop those that the last run did not use. A `record_memory` that is far longer than a round trip for each read avoids it.

## Tests

`TestARefreshDoesNotGrowWithTheReadsOfEarlierRuns` in `internal/gateway`, which is expected to fail. It counts the queries.

## Cost

A fresh seed from 4·10^12 on may fail, but few do.
