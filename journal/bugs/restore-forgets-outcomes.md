# restore-forgets-outcomes: a restore aged every outcome, and an id paid twice

## How it showed

A tester of the operator's tools found it. With `record_memory = "24h"`, an id that had committed seconds before a backup was unknown after the restore, and its repeat paid again. A recovery did the same. With the defaults, only the last 30 s of an outcome's day were lost.

## Cause

To empty the record cache, a restore moved the log's clock on by `record_memory`. Outcomes expire by that clock too.

## Fix

The cache is emptied directly, and the clock moves on only by the longer of the two leases. A restore runs on one disk with no other node, so this needs no protocol level.

## Tests

`TestARestoreDoesNotAgeOutcomesByTheRecordMemory` in `internal/txn`. The finder's script now pays once, also after a recovery with a home.

## Cost

None.

## The attempt to break it

The finder's script paid once after a restore with a record_memory of a day, with and without a home, and after a recovery with a home. Nothing was found.
