# Rehearsals deadlocked the connection pool

## How it showed

Of 100 workflows on different rows, whose triggers insert a row that they then check, nearly all stalled until a time-out, and most failed.

## Cause

A rehearsal held one of the pool's connections and asked for a second, to find out who had inserted the row. Sixteen of them held the whole pool.

## Fix

A rehearsal overwrites nothing, so it does not ask. It also takes a share of the pool, as a tool's statement does, so that slow rehearsals leave connections for loads and for the lane.

## Tests

`TestPGEdgeRehearsalsDoNotDeadlockThePool`, and `TestEdgesOutsideTheLane` with a pool of one connection.

## Cost

At most half of the pool rehearses at once.

## The attempt to break it

Every path of a rehearsal was read for a second use of the pool, and none has one. The test only lost its mark, and was run.
Sixteen rehearsals at once, of absent rows that a trigger inserts, were later run on two connections, and all ended (`TestVariantsOfTablesAndKeys`).

## Who found it

A reviewer of delivery found it at 1ecd375.
