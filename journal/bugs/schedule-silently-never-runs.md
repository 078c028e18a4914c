# schedule-silently-never-runs: a schedule submits under a name that no worker can have

**Fixed.**

## Who found it, and how it showed

A model that attacked the schedules had reasoned it, and another found it in the journal. A misspelt `owner` was accepted, and so was an `owner` in a cluster without tokens. The runs then waited for good. The tests reproduced both.

## Cause

The only check was that an `owner` is given if there are tokens.

## Fix

With tokens, the owner must be one that a token has. Without, it is ignored, as a test's cluster already did, so production's file also works under `sluice dev`.
Tokens that are turned on later must include an heir for a schedule with no owner: see [callers](../callers.md).

## Test

`TestAScheduleNeedsAnOwnerThatHasAToken` and `TestAScheduleWithAnOwnerRunsInAClusterWithoutTokens`.

## What it cost

A token must be added before its schedule.

## What the attempt to break it changed

A signaller's name and a removed token's were accepted as owners. Only a present worker's token counts now.

**The attempt to break it,** by a model that had not written it. A misspelt or empty owner is refused. A signaller's name and a removed token's are accepted, although no worker has them.
