# rounded-foreign-write-taken-for-ours: another program's write passes for Sluice's

**Fixed.**

## Who found it, and how it showed

A model that read the journal. A request is lost, and another program writes 9007199254740992 where Sluice meant 9007199254740993. Sluice reported its write as done.

## Cause

A mismatch confirmed a write with its value rounded, for the sake of stores that keep floats.

## Fix

Only every digit confirms a write. A store that rounds has not stored the committed value either.

## Tests

`TestALongNumberConfirmsAWriteOnlyWithEveryDigit`, one row of which asserted the old rule.

## What it cost

If such a store gets a number that no float holds, and its answer is lost, the write is parked.

**The attempt to break it,** by a model that had not written it. A write's answer was lost, and the store then had a long fraction in a nested list rounded. The write was parked.
