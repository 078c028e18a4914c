# Two commands gave wrong answers under a leader of the last release

## How it showed

A tester of recent fixes found it, with real processes. In a half-upgraded cluster, `sluice status` showed 0 under `MAY BE OWED` although a call might be, and `config apply` succeeded while a workflow could still commit under the earlier version.

## Cause

The fixes of [old-version-shows-nothing-owed](old-version-shows-nothing-owed.md) and [intent-outlives-config-apply](intent-outlives-config-apply.md) took an old leader's silence for a no.

## Fix

The column shows `?` at level 2. A change that finds an old leader waits for the workflows that have long awaited a verdict, which that leader can list.

## Tests

`TestAChangeWaitsForEarlierCommitsUnderALeaderOfTheLastRelease`, and `TestAStatusAtLevel2DoesNotSayThatNothingMayBeOwed`.

## Cost

Under an old leader a change may also wait for a workflow that began to commit after it.

## The attempt to break it

Both of the finder's scripts pass in a half-upgraded cluster under an old leader. By reading, the change to renameMidCommit is as strict as before: a forced change must now give the exact error that it is in force and waits for "w", an unforced one must give another error, and the later checks are unchanged. The forced case no longer waits until every gateway lists the new version, because apply returns at the error.
