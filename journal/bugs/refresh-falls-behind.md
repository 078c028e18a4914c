# A refresh fell behind the reads of earlier runs

## How it showed

Seed 4097819543333 of the simulator failed with "is repaired in vain". The log kept finding an attempt's opaque reads stale, though in its last runs nobody else touched the ledger, and the attempt aborted with `OVERLOADED`.

## Cause

The gateway moves an attempt's opaque reads forward with one query each, one after another (`refreshOpaqueReads`). It included the reads of all earlier runs, and a read with a fresh request id is a new one in each run.
The plan's `record_memory` is 100 ms. A refresh came to take longer than that, so the log forgot the positions of the reads that still mattered. To repeat them, the gateway undid the run's later credit, and the next run added more reads.

## Fix

A refresh first drops the reads that neither this run nor the last has used. And progress no longer rests on a refresh: an attempt whose read has once been too old [keeps horizons of its own](slow-read.md).

## Tests

`TestARefreshDoesNotGrowWithTheReadsOfEarlierRuns` in `internal/gateway`, and `TestPlansThatWereRepairedInVain` in `internal/lab/sim`.

## Cost

A run that goes back to a read from two runs before may make it again.

## The attempt to break it

A tester made a few runs with fresh ids and keys, which held.

## Who found it

A developer found it with the simulator.
