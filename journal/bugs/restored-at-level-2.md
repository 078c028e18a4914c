# A backup from before the upgrade did not get the fixes for restores

## How it showed

A backup of level 2 was restored, the upgrade was finished, and a service's effects were resent. A mail that the lost history had sent was listed as `REFUSED`. A booking's relay would have believed a lookup that came too early.

## Cause

The fixes of [restore-lists-refused](restore-lists-refused.md) and [restore-lookup-too-early](restore-lookup-too-early.md) rest on a mark that only a restore at level 3 made.

## Fix

From level 3 an inherited effect also gets that mark when it is let go. So finish the upgrade before `sluice resend`: an effect that is let go at level 2 is treated as the last release treated it.

## Tests

`TestEffectsThatWereInheritedAtLevel2AreDoubtedAfterTheSwitch` in `internal/txn`.

## Cost

None beyond those of the two fixes.

## The attempt to break it

A tester restored two backups of the last release, and nothing was doubled or sent early.

## Who found it

A developer found it, while fixing or attacking related code.
