# withdrawn-commute-still-shares: two calls shared a resource after they had ceased to commute

## How it showed

A tester of the operator's tools found it, with no fault and no force. A workflow had a reversible `add` of 5 pending. An operator applied a file in which `adjust` set the counter, and no longer commuted with `add`.
Another workflow then set the counter to 100 and committed, the first aborted, and its undo left 95. Commit 1ecd375 does the same.

## Cause

A pending call keeps the list of tools that commuted with it when it was made. Two calls shared a resource if either's list had the other, so the old list overruled the new one.

## Fix

From protocol level 3, two calls share a resource only if each one's list has the other. Within one version of the configuration the lists always agree.

## Tests

The script `withdrawn_commute_does_not_share` in internal/txn/testdata/scripts.

## Cost

A new declaration does not let a call share a resource with one that was made before it.

## The attempt to break it

A tester attacked the fix. Both of the finder's cases now wait for the undo and end at 100. The tester did not try a cluster at level 2.
