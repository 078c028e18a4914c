# After a restore, a resend booked twice

## How it showed

The lost history had sent a booking to a slow service with a lookup. After `sluice resend` the lookup found nothing, the booking was sent again, and both landed.

## Cause

The restore logged its own time as the deadline of the unknown send, whose real deadline could be later by the service's `timeout` and the slack for logging it.

## Fix

From level 3 the effect notes which send stands for the lost history's. A lookup that finds the effect counts at once. One that finds nothing counts only after the restore plus `timeout`, the largest slack and `clock_error`. The largest slack is now 16 s, and was a minute.

## Tests

`TestAnInheritedEffectIsLookedUpOnlyAfterAnyDeadlineOfTheLostHistory` in `internal/node`.

## Cost

An inherited effect that was never made goes out no sooner than 27 s after the restore, by default. A relay makes no logged send while logging one takes over 16 s.

## The attempt to break it

Only read: a lookup after a change of relay, and after a second restore. Nothing was found.

The bound on the slack has no alternative. A restored cluster cannot know how much slack a lost send had, so whatever time it waits, a send with more could land later. Every relay must therefore have some bound, and makes no logged send while logging one takes longer. The job is kept, and goes out when the log is faster.

A backup of level 2 was run, and found [restored-at-level-2](restored-at-level-2.md).

## Who found it

A reviewer of storage, homes and restores found it at 1ecd375.
