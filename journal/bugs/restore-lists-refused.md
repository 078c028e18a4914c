# After a restore an effect that had been made was listed as refused

## How it showed

An undo that the lost history had made again under another key, and a mail behind a write that was given up after the restore, were parked as `REFUSED`. A retry would have repeated them.

## Cause

Once `sluice resend` had let an effect go, nothing remembered that a lost history may have made it.

## Fix

From level 3 the effect remembers that until an operator retries it. In both cases it is parked in doubt, and the log does not make such an undo again by itself. A purchase that the lost history may have sent with a renewed hold is treated alike.

## Tests

`TestARefusedUndoThatTheLostHistoryMayHaveMadeAgainIsInDoubt` and `TestAnInheritedEffectBehindAWriteThatIsGivenUpIsInDoubt` in `internal/txn`.

## Cost

An operator must look such an effect up, even if it really was refused.

## The attempt to break it

Each other way in which an inherited effect can be parked was read: changed terms, `retry_for`, and an expired hold. With a key or without deduplication, all are in doubt. Restoring one backup twice was run, and found [restored-twice](restored-twice.md).

A backup of level 2 was run too, and found [restored-at-level-2](restored-at-level-2.md).

## Who found it

A reviewer of storage, homes and restores found it at 1ecd375.
