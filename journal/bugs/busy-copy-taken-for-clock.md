# A trigger that copies from a busy row was taken for `now()`

## How it showed

A workflow read back a row that a trigger fills from another, which others kept changing. After four different values it was refused for good, though it could have committed a moment later.

## Cause

The gateway saw four values after the same writes to the same records, and could not see that the trigger reads another row.

## Fix

Before it refuses, the gateway has the database make the writes twice, in two transactions that share one exported snapshot. If the values still differ, they depend on the clock, a sequence or chance, and
the refusal stands. Otherwise the run is repaired again, and after 16 stale verdicts it aborts with `OVERLOADED`, which may be retried.

Two neighbouring cases cannot be fixed. A trigger that normalises every changed column back to its old value leaves the same row as one that skips the write. And a trigger that drops one of several
changed columns leaves the same row as one that normalises that column. In each pair the statement, its result and the row are the same.

## Tests

`TestPGEdgeCopyOfABusyRowIsNotTakenForTheClock`, and `TestEdgesOutsideTheLane` for the comparison itself.

## Cost

One short-lived connection and two rehearsals before such a refusal.

## The attempt to break it

`TestPGEdgeCopyOfABusyRowIsNotTakenForTheClock` failed with the two rehearsals taken out. By reading, every failure of the comparison leads to another repair and never to the final refusal. Nothing was found.

## Who found it

A developer found it, while fixing or attacking related code.
